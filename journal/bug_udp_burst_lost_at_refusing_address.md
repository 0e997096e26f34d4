# A UDP burst was lost if a LAN target's first address refused

**Found by.** The independent, model-run review of the [fix for repeated
datagrams](bug_udp_datagram_delivered_twice.md), which caused it.

**Symptom.** A flow that starts with two datagrams got an answer in 0 of 10 runs, and in 10 of 10 with release
0.2.0.

**Cause.** The service could not tell which datagram was refused, so it resent neither.

**Fix.** For a target with several addresses, the socket has `IP_RECVERR` and keeps its first 64 datagrams
(64 KiB). An ICMP error quotes a prefix of its datagram. A datagram is resent only if every kept datagram with
that prefix has had an error, or if they are identical. Past the limit none is, since an error could belong
to one that was not kept. The socket stays open for 1 s after its first error to collect the others.

**Cost.** A second descriptor for that second. A datagram for which the host sends no error is still lost: Linux
limits a burst of errors to six.

**Tests.** `test_udp_burst_reaches_the_second_address_of_a_lan_target` and `SentDatagramsTest`.
