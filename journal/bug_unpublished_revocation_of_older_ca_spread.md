# A new office published the revocations that 0.2.0 had signed with `--out`

**Found by** the independent, model-run test of the operator's tools.

**Cause.** 0.2.0 wrote no marker for them, and a missing marker meant "published".

**Fix.** When a CA from 0.2.0 issues its next office beside a ready member, it asks that daemon for each revocation, and marks those whose name the
mesh has never revoked. It warns if no daemon can answer.

The first version compared the times. The independent, model-run review of membership showed that it marked a file that had overwritten a
published revocation, so a forced office served a stolen one. It also found that a refused `ca issue` disabled the check, and that the check
skipped `NAME.SECONDS`.

**Cost.** One local call per revocation, once.

**Still open** for a name that was revoked before, and for a CA that cannot ask. Its directory is the same, bit for bit, whether the revocation was published or not. Marking all of
them would make a new office admit a stolen office after `force-ready`, although its `ca revoke` had exited with 0.

**Test.** `test_new_office_does_not_get_an_unpublished_revocation_of_0_2_0`, whose offline case is expected to fail.
