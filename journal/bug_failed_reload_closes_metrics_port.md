# A failed move of the metrics port closes the old one

**Found by.** The independent, model-run test of the operator's tools.

**Symptom.** No `/healthz` is left. Separately, a reload to an unassigned address is logged as a success.

**Cause.** The daemon closes before it binds, and logs before it checks the addresses.

**Fix.** Open; not attempted.

**Test.** `test_failed_move_of_the_metrics_port_keeps_the_old_one`, an expected failure.
