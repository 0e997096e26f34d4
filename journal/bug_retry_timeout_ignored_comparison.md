# Comparing unchanged files did not count as progress

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** `get --retry-timeout 10` compared an unchanged copy for 11 s, and failed at the first restart of the office.

**Cause.** Only transferred bytes restarted the timeout.

**Fix.** So does an attempt that lists or finishes more bytes than any earlier one.

**Test.** `test_comparison_of_unchanged_data_restarts_the_retry_timeout`.
