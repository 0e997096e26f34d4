# Requests did not return to a path that once measured under 4 Mbit/s

**Found by** the simulated campaign: `--outages` seed 15000287.

**Symptom.** After its only relay had been paused, a session kept a detour of 46 ms beside a working route of 31 ms for over 90 s. No stream failed.

**Cause.** Packet trains had measured the first hop at 2.7 of its 5 Mbit/s, which adds 18 ms to the route's cost. Only traffic renews
that estimate, and the cost keeps traffic away. The same follows a real drop in rate that has ended.

**Fix.** While only that estimate keeps a session off a route, its node requests a packet train from the neighbour, and more while they raise it.

An expiry would send requests back to every path that really is narrow, where they miss P4. Trains on every idle link would let a thousand
homes fill the narrow path that they share. So a node probes one link about every 20 s, and only for a session in use.

The independent, model-run review found that a train fits in an idle token bucket, so requests returned every 20-30 s to one that was too slow.
A link whose estimate trains have raised is now not probed for about 30 minutes, even after a second real drop. In
`TrainsDoNotKeepReturningRequestsToASlowTokenBucket`, requests return once in 5 minutes, instead of ten times without that and never without trains.
That one return remains: in one of four runs on real daemons, it had 31 lookups refused and delayed others by up to 3.2 s.

A later review confirmed on real daemons that requests do not return after a second drop. `RequestsReturnAfterASecondDropInRate` is an expected failure.

**Cost.** 3-10 KB per 20 s for such a node, and two new control messages. Release 0.2.0 ignores them, so the path from such a neighbour is still
not measured again. A node that avoids several narrow paths probes them in random order.

**Test.** `NarrowPathRecoveryTest.RequestsReturnToARelayWhosePathHasRecovered` failed without the fix.
On real daemons, requests returned within 25 s of a relay's uplink recovering from 1 Mbit/s, in both runs. Without the fix they had not after 75 s.
