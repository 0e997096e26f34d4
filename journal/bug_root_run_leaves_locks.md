# After a run as root, the service's user cannot start the daemon

**Found by.** The independent, model-run test of the operator's tools.

**Symptom.** The daemon exits with `cannot lock`.

**Cause.** Root creates `lock`, and now also `vantage.sock.lock`, with mode 0600.

**Fix.** Open; not attempted. Removing both files restores the service.

**Test.** `test_service_user_can_start_after_a_run_as_root`, an expected failure.
