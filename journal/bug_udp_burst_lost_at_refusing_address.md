# A UDP burst is lost if a LAN target's first address refuses

**Found by.** The independent, model-run review of the [fix for repeated
datagrams](bug_udp_datagram_delivered_twice.md), which caused it.

**Symptom.** A flow that starts with two datagrams got an answer in 0 of 10 runs, and in 10 of 10 with release
0.2.0.

**Cause.** The service cannot tell which datagram was refused, so it resends neither. Later ones go to the
next address.

**Fix.** Open; not attempted. `IP_RECVERR` would identify the datagram. The fix stays, because UDP may be lost
but must not be repeated.

**Test.** `test_udp_burst_reaches_the_second_address_of_a_lan_target`, an expected failure.
