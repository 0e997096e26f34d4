# SIGTERM does not end a daemon with a stalled transfer

**Found by.** The independent, model-run test of operations.

**Symptom.** The daemon logs `stopped`, and keeps running with its lock.

**Cause.** It joins the transfer threads without a timeout.

**Fix.** Open; not attempted.

**Test.** `test_sigterm_ends_a_daemon_with_a_stalled_transfer`, an expected failure.
