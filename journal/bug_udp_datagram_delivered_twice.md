# A UDP datagram arrived twice when a dual-stack server restarted

**Found by.** The independent, model-run test of field reports and dependencies.

**Symptom.** 17 and 19 duplicates in 20 restarts.

**Cause.** On an ICMP error the service sent its last datagram to the next address, although the error
belonged to an earlier one.

**Fix.** The service still changes its address, but resends only if the datagram was its socket's only one, if
`send` rejected it, or if a loopback address refused it within that `send`. A first version lacked the last
case, and `test_udp_service_skips_addresses_that_refuse` showed that one refused datagram then no longer
reported a stopped server. That case relies on Linux processing loopback packets within the call.

**Cost.** A datagram that a LAN address refuses in the middle of a flow is lost. A [later
fix](bug_udp_burst_lost_at_refusing_address.md) limits that to flows of over 64 datagrams.

**Test.** `test_late_refusal_of_one_datagram_does_not_repeat_another`.
