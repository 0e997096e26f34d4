# SIGTERM does not end a daemon with a stalled transfer

**Found by.** The independent, model-run test of operations.

**Symptom.** The daemon logs `stopped`, and keeps running with its lock.

**Cause.** It joins the transfer threads without a timeout.

**Fix.** It waits 0.5 s for them, saves its state, releases its lock and exits. To such a transfer that is a crash,
from which it resumes. It does not wait for the thread of a reload either, which a second test of operations blocked
in the configuration file.

**Test.** `test_daemon_stops_and_starts_beside_a_stalled_transfer`, `test_daemon_stops_during_a_reload_that_never_ends`.
