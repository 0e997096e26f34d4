# A committed transfer reported an error that means that nothing changed

**Found by** two independent, model-run tests.

**Symptom.** The reply to a `put` was lost, and its retry got `is not mounted` or `denied`. A transfer whose stdout was on a
full disk likewise failed after its commit.

**Cause.** Every permanent error was passed on, whatever an earlier attempt had done.

**Fix.** After an interrupted attempt, only an `ACCEPT` that says that no commit has begun makes errors definite again.
Until then, and for a lost summary, the error is `outcome_unknown` with its cause.

**Cost.** A `put` that is interrupted and then refused reports `outcome_unknown` even if it had not committed.

**Tests.** `test_put_whose_retry_cannot_read_its_record_has_an_unknown_outcome` and
`test_committed_transfer_that_cannot_print_its_summary_does_not_deny_its_commit` fail on 0.3.0.
