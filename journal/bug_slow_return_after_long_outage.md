# Requests returned to a relay minutes after its long outage

**Found by** the simulated campaign, in 4 of 2,000 `--outages` meshes from seed 17000000. The independent, model-run test of the core measured up to 124 s.

**Symptom.** 90 s after the last fault, a session still used a slower route. No stream failed.

**Cause.** In two seeds the route's failure had not expired, because each failed trial doubles that time, to about 128 s. In the other two,
the route had no estimate of its second hop, so it got no trial.

**Tried.** A limit of 32 s left 3 of those 2,000 meshes late, two of them the same seeds that lack an estimate, and did not help the test below.
It also means four times as many trials of
dead routes, which was not measured at scale. It is not included.

**Fix.** A session remembers the round trips of the three fastest routes that failed under it. While it is in use, it tries each that would be
cheaper about every 20 s. That needs neither an estimate nor an expired failure, and leaves the backoff of all other routes as it is.

With a fixed interval, a session returned to a relay that drops large packets 18 times in 20 minutes instead of 8, because a trial's probes are small.
So the interval doubles each time the route fails within 20 s of its return.

**Cost.** One circuit setup per 20 s and dead route, within the node's existing budget for trials.

**Limit.** A session that opened during the outage has never used the route. It finds it as it finds any new one, which can take minutes.

**Tests.** `LongOutageRecoveryTest.RequestsReturn*` failed without the fix. `ReturnsToARelayThatDropsLargePacketsBecomeRare` covers the doubling.
