# Requests stayed on a route that could not carry them (partly open)

**Found by** the independent, model-run test of the core.

**Symptom.** A display of 10 Mbit/s overloaded a direct path of 8 Mbit/s, and 353 of 359 lookups were refused, beside two idle relays. So were
three quarters of the uploads on a direct path that had dropped to 1 Mbit/s in their direction.

**Cause.** Refusals never reached routing. The direct path had a load cost only under 4 Mbit/s, and only inbound.

**Fix.** A route that causes refusals for 3 s, at a steady rate far below that of the node's own link, gets a cost for a while. If the next route is no
wider, the bottleneck is common to both, and the session returns. On real daemons, 55 of 359 lookups were then refused.

At 0.25 Mbit/s, a backlog causes refusals for about 10 s before it counts as an overload. So one of over 1 s at the opener counts too. From 15 to 22 s
after such a drop outbound, that left 4 failed echoes of 10 KB in five simulated seeds, instead of 59.

The independent, model-run review found that an overload of the peer's slower link also caused a detour. The rate must now be far below the
capacity that the peer reports too (`OverloadOfThePeersAccessLinkCausesNoDetour`).

**Cost.** After a dip of an endpoint's link that ends 3-11 s into its refusals, a session can stay on a slower route for about 40 s. Uploads were on a
detour 10 s after each of 12 simulated dips of 4 and 8 s to 2 Mbit/s, and after none before. No more of them were refused.

**What stays open.** Only the requests themselves show whether the route has widened. So they return after about 40 s, 160 s and then every 8 minutes,
and are refused for 5-15 s each time. The opener cannot see a backlog of replies, so it can stay for a minute on a path that drops to 0.1 Mbit/s inbound.
An outbound backlog ends whenever the circuit fails for a moment, so plain uploads can stay for over 20 s too: 40 failed in the five seeds above.

**Tests.** `SaturatedRouteTest.RequestsLeaveADirectPathThatTheyOverload` and `UploadsLeaveADirectPathWhoseRateHasCollapsed` failed without the fix.
`DipOfAnAccessLinkCausesNoDetour`, `RequestsDoNotReturnWhileTheirDemandLasts`, `...WhoseOutboundRateHasCollapsed` and `...WhoseInboundRateHasCollapsed` are expected failures.
