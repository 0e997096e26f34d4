# A failed move of the metrics port closes the old one

**Found by.** The independent, model-run test of the operator's tools.

**Symptom.** No `/healthz` is left. Separately, a reload to an unassigned address is logged as a success.

**Cause.** The daemon closes before it binds, and logs before it checks the addresses.

**Fix.** After a failed move it binds the old address again, unless that would keep the port open to hosts that the
change removed. It closes the old port before it configures the forwards, one of which may take it. The log line
follows the check of the addresses.

**Test.** `test_failed_move_of_the_metrics_port_keeps_the_old_one`,
`test_reload_to_an_unassigned_address_is_logged_as_a_failure`.
