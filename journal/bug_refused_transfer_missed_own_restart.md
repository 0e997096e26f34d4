# A transfer announced a retry and then failed during its daemon's restart

**Found by** the independent, model-run test of operations.

**Symptom.** A command that started in the last half second of its daemon's stop printed "will resume" and exited with 1.

**Cause.** A missing socket was final until the peer had answered.

**Fix.** It is temporary once the command has reached its daemon.

**Test.** `test_transfer_that_its_own_daemon_refused_waits_for_its_restart`.
