# With its server down, a service returned the request as the reply

**Found by.** The independent, model-run tests of clients and of field reports.

**Symptom.** With a target port in the ephemeral range, about one TCP attempt in 10,000 read its own request
and a clean end. UDP did the same more rarely.

**Cause.** The kernel chose the target's port as the source port, which connects a socket to itself.

**Fix.** A socket whose two addresses are equal counts as `connection_refused`, before the stream is accepted
or a datagram is sent.

**Cost.** One more system call per TCP connection, and two per UDP flow.

**Test.** `test_tcp_service_never_connects_to_itself` and `test_udp_service_never_connects_to_itself` narrow
the port range to the target's port.
