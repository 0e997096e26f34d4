# Lost messages were not logged if another failure preceded them

**Found by** the independent, model-run test of the core.

**Symptom.** One closed message failed, and 0.3 s later 100 to another service. The sender's log had only the first.

**Cause.** `FailureLog` dropped every line that followed one with the same error code within a second.

**Fix.** It sums those up for each subject, and logs them after that second or at the daemon's exit.

**Cost.** Up to 17 lines a second for each error code, instead of one. SIGKILL can still take the last second's lines.

**Test.** `test_log_accounts_for_every_lost_message` failed without the fix.
