# A request that had a route failed as `unreachable`

**Found by** the simulated campaign: `--wide` seed 7131131 as compiled by clang, and 9100353.

**Symptom.** A request arrived, and its route and standby failed before the answer. A third route answered one probe,
and then the peer was cut off for 5 s. The request failed after 2.8 s, although an open stream must survive that outage.
In the other seed, a stream without a route failed only after 4.1 s.

**Cause.** Only a large packet shows that a new stream has a route. A new circuit padded its probe only if the session
was silent and another circuit had lost large packets. Packets from a flapping standby defeated the first condition,
and a repeated handshake, which replaces all circuits, the second.

**Fix.** A circuit pads its probes whenever it opens while a new stream is overdue.

With 40 other start times of the nodes, that seed still failed four times, because the third route was tried too late. On a
relayed route, a first timeout of over 0.7 s now starts the race, unless another circuit answers. Then 1 of 60 failed.

**What stays open.** If the outage begins before any probe has returned, the opener has received nothing since the
stream opened. It receives the same if the stream never had a route, and must then report `unreachable` within 3 s. So
no rule can keep both promises. The error says that the peer may have the data. A faster failover would only
shorten the window, which is up to 2 s for a late peer.

Five later seeds were traced to this. In three of `--outages` (13000489, 15000029, 15000470), both usable relays failed or began
to stop while the reply was under way. In `--wide` 13000998, the peer was late, and was cut off before the race. In `--continuous`
13000113, small packets arrived, but no large one before the opener's outage, as on a route that drops those.

Streams whose accept had already arrived were [a separate bug](bug_outage_after_accept_gave_unreachable.md).

**Tests.** `UnansweredStreamDoesNotFailAsUnreachable` and `RepeatedHandshakeDoesNotDelayUnreachable` failed without the
fix. `AcceptedRequestSurvivesAnOutageThatPrecedesItsFailover` is expected to fail.
