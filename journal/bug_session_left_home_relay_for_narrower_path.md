# A session left a home relay for a path that could not carry it

**Found by** an independent, model-run test of uneven loads, on real daemons.

**Symptom.** A home made 85 lookups of 10 KB a second through another home with 20 Mbit/s, in 69 ms. After 8 s it moved to a direct path
of 5 Mbit/s, and the median rose to 12 s.

**Cause.** The cost of a home rose with the session's own load, up to 400 message times. No other route's cost depended on that load,
so any route won, however narrow.

**Fix.** A route's cost includes the queue that the load would build on its first hop (`ComputeOverloadCost`), by the same formula as a
home's. It is part of the narrow path's cost, so a test with packet trains removes a stale estimate. It is zero below half of the hop's
rate, and for a hop that has 80% of an access link. Every route crosses that link, and the formula would multiply the noise of their
estimates by 400.

Simulated median and p95 in ms, for a relay of 20 Mbit/s at 60 ms and a direct path at 150 ms. Relays of 10 and 50 Mbit/s gave the same pattern.

| Direct path | Lookups take 34% of the relay: before | After | 50%: before | After |
|---|---|---|---|---|
| 2 Mbit/s | 24,009, unfinished | 67, 75 | 38,620, unfinished | 135, 258 |
| 5 Mbit/s | 6,221, unfinished | 67, 75 | 21,043, unfinished | 96, 161 |
| 8 Mbit/s | 374, 505 | 66, 74 | 8,443, unfinished | 85, 145 |
| 40 Mbit/s | 152, 154 | 152, 154 | 152, 155 | 152, 155 |

15 of 200 generated meshes (43001-43200) missed P4 before, and 15 after.

**What failed.** The first version charged every session, and broke two tests. On a full downlink of 10 Mbit/s, one link's trains read 5, so a
session left a good office (`OverloadOfOwnDownlinkDoesNotMoveTheSession`). And the peak rate kept a session off a narrow path for minutes after its demand had fallen. The
cost therefore applies only once the session has used a home, and is at most twice that home's.

Planning with 55% of a home's link instead of 40% kept lookups of 34% on the relay beside a direct path of 12 Mbit/s, at 69 ms instead of 162. But 20 of those 200 meshes then missed P4.

**Not built.** Charging only routes other than the current one cannot cause a needless change. But a session that has reached a narrow
path before any train measured it would then never return.

**Limit.** Trains measure only the first hop, towards the opener. A narrow hop elsewhere still has to earn a penalty.

**Test.** `test_session_stays_on_a_home_relay_that_carries_its_load`.

## The fix kept light requests off their best path for minutes

**Found by** an independent, model-run test on real daemons. A regression since 0.3.0.

**Symptom.** A session had once used a home relay. Later, 10 s of heavy requests moved it from its narrow direct path to an office relay. Four lookups a second then stayed there for over 200 s, at 124 ms instead of 53. Release 0.3.0 returns after 20 to 50 s.

**Cause.** The charge used the peak rate, which decays over minutes, for the rest of the session's life, also against an office.

**Fix.** The peak applies only while the requests take the home. Otherwise the present rate does, so a session that has reached a narrow path under load still returns to the home.
The table's cases gave identical figures before and after, with four seeds each and also with a direct path of 12 Mbit/s.

**Limit.** If no office is a better choice, a session on a home still stays there until the peak has decayed.

**Test.** `SaturatedRouteTest.EarlierUseOfAHomeRelayDoesNotDelayTheReturn` fails under eight of eight placebos without the fix, and under none with it.
