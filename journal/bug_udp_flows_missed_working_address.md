# UDP flows did not find a LAN target's working address

**Found by.** The independent, model-run test of the connectors.

**Symptom.** With an IPv4-only server on a dual-stack name, 118 of 500 short flows were answered. If a firewall
rejected IPv6, none was.

**Cause.** Every flow began at the first address, whose host limits its ICMP errors. Linux reports an IPv6
firewall's rejection as `EACCES`, which did not count as a refusal.

**Fix.** `EACCES` counts, and new flows begin at the address that has replied within the last minute. Only a reply
is remembered: an address that merely sends no error may drop everything.

**Cost.** Flows to a server that never replies still each begin at the first address.

**Test.** `test_short_udp_flows_reach_the_working_address_of_a_lan_target`.
