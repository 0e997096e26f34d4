# A UDP flow to a TCP service hung silently

**Found by** the independent, model-run test of the operator's tools.

**Symptom.** A service lacked `protocol = "udp"`, and its target also listened on TCP. Nothing was logged, and after the corrected reload,
the same client still got no reply.

**Cause.** A TCP bridge ignored datagrams, and each one renewed the flow at the forward.

**Fix.** A TCP bridge that gets a datagram logs the cause and resets its stream. The forward then opens another after 1 s.

**Cost.** Until the correction, the target gets one TCP connection a second for each source.

**Test.** `test_udp_flow_to_a_tcp_service_is_logged_and_works_after_the_correction` failed without the fix.
