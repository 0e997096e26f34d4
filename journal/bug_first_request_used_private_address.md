# The first request went to a node's unreachable address

**Found by** the independent, model-run test of the core, which measured 2.3 to 6.1 round trips.

**Cause.** A record listed its addresses in numeric order, so a private one usually came first. Every address gets a
hello, but only the first gets the request, which then waited for its timeout.

**Fix.** A record lists the addresses that other members have observed first. Nodes of 0.2.0 benefit too. Sending the
request to every address was rejected, because a home's uplink would carry it several times.

The review of that fix found that two homes on one LAN, behind a NAT without hairpinning, now waited instead. So if
another address answers first, the first flight is sent again there.

The review of that second fix found a crash: a repeated packet could exceed the MTU of an older link. Such a packet is now
dropped (`FirstFlightDoesNotExceedTheMtuOfAnEarlierLink`).

**Tests.** `ColdRequestSkipsThePrivateAddressOfItsServer` took 3.2 round trips without the first fix, and
`FirstFlightFollowsTheAddressThatAnswers` failed without the second.
