# A waiting get cancels a running put when the server restarts (open)

**Found by** an independent, model-run review of transfers.

**Symptom.** A `get` on the office waits for a home's `put`, and the office's daemon restarts. The `get` then goes first, and the `put`
exits with 1. No confirmed data is lost. After SIGKILL that happened in 28 of 30 runs, against 13 of 30 at 8f2013e and 4 of 6 with 0.2.0.

**Cause**, from reading only. A running `put` has released its ticket, and its lock ends with the daemon, so nothing holds its position
while both commands retry. No fix was tried.

**Test.** `test_waiting_get_does_not_cancel_a_put_at_a_restart` is an expected failure.
