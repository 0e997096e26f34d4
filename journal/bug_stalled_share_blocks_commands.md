# A stalled share blocks commands and reloads

**Found by.** The independent, model-run test of operations.

**Symptom.** `status`, `doctor` and `nc` hang, and SIGHUP blocks the event loop.

**Cause.** Loading the configuration accesses every share's path.

**Fix.** Open; not attempted. Only a worker thread should access the shares.

**Test.** `test_status_works_beside_a_stalled_share`, an expected failure.
