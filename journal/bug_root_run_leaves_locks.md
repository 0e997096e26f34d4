# After a run as root, the service's user could not start the daemon

**Found by.** The independent, model-run test of the operator's tools.

**Symptom.** The daemon exited with `cannot lock`.

**Cause.** Root created the lock files as its own, with mode 0600.

**Fix.** A new lock file takes the owner of its directory.

**Test.** `test_service_user_can_start_after_a_run_as_root`.
