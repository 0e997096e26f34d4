# The health was `ok` while the state disk had stalled

**Found by** an independent, model-run test.

**Symptom.** `ca invite` failed and referred to `doctor`, which found nothing a minute later.

**Cause.** Only a save that had returned an error was a problem.

**Fix.** So is a background save that has been running for 15 s.

**Cost.** None. A stalled disk is noticed only once there is something to save.

**Test.** `test_stalled_state_disk_is_named`.
