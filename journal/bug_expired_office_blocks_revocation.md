# An expired office left `ca revoke` and `join` failing

**Found by** the independent, model-run test of membership. The other office had restarted, and reported
`ok`.

**Cause.** Homes still counted the expired office, and their count was never lowered.

**Fix.** The record is dropped at the expiry, the office asks the reporting home again, and its health
shows the wait.

**Test.** `test_expired_office_is_not_awaited_after_a_restart`.
