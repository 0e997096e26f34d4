# A wildcard UDP forward replies from the latest dialled address

**Found by.** The independent, model-run test of clients and transfers.

**Symptom.** One socket that dials two addresses gets both replies from the second.

**Cause.** Flows are keyed by their source alone.

**Fix.** Open; not attempted.

**Test.** `test_udp_replies_leave_from_each_dialled_address`, an expected failure.
