# Consecutive revocations of running offices stopped the log

**Found by** an independent, model-run test, before a release had it. After `ca revoke` of two of three running offices, the third had no quorum until `force-ready`.

**Cause.** The log removed a revoked voter only at its next check, 2 s later. The second revocation came first, and a minority of the named voters [commits nothing](catching_up.md#revoked-voters).

**Fix.** `ca revoke` has the log remove every running voter before its revocation, not only while another office is silent. An office keeps each such exclusion, not only the latest.

**Cost.** A voter's revocation starts one entry and at least one poll of 200 ms later. A stolen voter can stretch that to 4 s and one query.

**Test.** `test_log_continues_after_consecutive_revocations_of_most_voters`.
