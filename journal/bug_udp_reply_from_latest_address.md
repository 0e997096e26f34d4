# A wildcard UDP forward replied from the latest dialled address

**Found by.** The independent, model-run test of clients and transfers.

**Symptom.** One socket that dialled two addresses got both replies from the second.

**Cause.** Flows were keyed by their source alone.

**Fix.** A flow's key is its source and the local address from which its replies leave.

**Cost.** Such a socket uses two of the forward's 4,096 flows, and the server sees two source ports.

**Test.** `test_udp_replies_leave_from_each_dialled_address`.
