# The first request to a source of a release took the route of its pieces

**Found by** an independent, model-run test. A regression since 0.3.0, from [keeping a swarm on its direct paths](routes_to_peers.md).

**Symptom.** While 11 homes fetched a build, 98 of 110 first requests between them took over 1.5 round trips of the best route, and 2.5 at the median. That route led through the origin.

**Cause.** A session that carries only pieces avoids the origin as relay. It noticed another stream at its next periodic update, and then tried the better route before it moved. The request had left by then.

**Fix.** Such a session's next stream causes an update before its data leaves. The session then takes the best candidate without a trial, as a new one does. A node's own calls do not move it.

**Result.** The slowest of ten simulated requests took 185 ms instead of 257. On real daemons, 38 of 110 were late, with a median of 1.2. That run was on busy cores, where 12 to 17 of the
later requests were late too, so it does not show that the regression is gone entirely.

**Test.** `ReleaseTest.FirstRequestBetweenReadersTakesTheBestRouteDuringARelease`.

## The remaining 38

- **Cause:** Selecting the best candidate at once left 38 late,
  probably because a relay whose second hop is unmeasured ranks behind a measured direct path. A new session covers that with copies on its standby.
- **Fix:** The best relayed candidate that may beat the route also becomes the mirror, until it has answered or failed. A responder copies its reply to
  a circuit that its plan does not know yet, because the request overtook that plan by 1 ms in the simulator.
- **Result:** One run each on real daemons: 0 of 110 late, 0 with symmetric NATs only (19 before), and 1 with four of them (9 before).
- **Cost:** One more circuit, and one round trip of copies, once per session. The pieces do not take the mirror.
- **Test:** `ReleaseTest.FirstRequestToASourceTakesTheBestRoute` passes without the mirror, because its relay is measured. So did 36 variants with other NATs, round trips and numbers of offices.
  The unmeasured case needs a mesh that has just started. `FirstRequestBetweenReadersIsCopiedToAnUnmeasuredRelay` has that: without the mirror, 5 to 8 of its 8 runs have a late request, under each of eight placebos, and at most 3 with it.
- **Removed:** A callback for a session's second service, through five classes. The update that the next stream causes already sees that change.
