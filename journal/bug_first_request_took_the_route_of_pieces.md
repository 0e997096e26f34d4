# The first request to a source of a release took the route of its pieces

**Found by** an independent, model-run test. A regression since 0.3.0, from [keeping a swarm on its direct paths](routes_to_peers.md).

**Symptom.** While 11 homes fetched a build, 98 of 110 first requests between them took over 1.5 round trips of the best route, and 2.5 at the median. That route led through the origin.

**Cause.** A session that carries only pieces avoids the origin as relay. It noticed another stream at its next periodic update, and then tried the better route before it moved. The request had left by then.

**Fix.** Such a session's next stream causes an update before its data leaves. The session then takes the best candidate without a trial, as a new one does. A node's own calls do not move it.

**Result.** The slowest of ten simulated requests took 185 ms instead of 257. On real daemons, 38 of 110 were late, with a median of 1.2. That run was on busy cores, where 12 to 17 of the
later requests were late too, so it does not show that the regression is gone entirely.

**Test.** `ReleaseTest.FirstRequestBetweenReadersTakesTheBestRouteDuringARelease`.
