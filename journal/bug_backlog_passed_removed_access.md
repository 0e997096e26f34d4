# Closed streams in a backlog passed a revocation or a reload of `allow`

**Found by** the independent, model-run test of relays.

**Symptom.** 20 of 20 closed streams that waited for `accept` were delivered after their opener had lost its access.

**Cause.** Both checks reached streams through their session, which a complete, closed stream had left.

**Fix.** A reload checks every unaccepted stream against the certificate that the stream table keeps for it.
`Accept` [checks for revocation and expiry](bug_revoked_member_held_streams.md). The application gets a stream
whose first read fails with `denied`.

**Cost.** Messages that were sent while the member had access, but were not accepted by then, are discarded.

**Test.** `test_backlog_yields_no_data_after_access_ends` in `tests/process/test_closed_streams.py`, which fails
on 5a67d10.
