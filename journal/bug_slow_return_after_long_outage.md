# Requests return to a relay minutes after its long outage (open)

**Found by** the simulated campaign, in 4 of 2,000 `--outages` meshes from seed 17000000. The independent, model-run test of the core measured up to 124 s.

**Symptom.** 90 s after the last fault, a session still used a slower route. No stream failed.

**Cause.** In two seeds the route's failure had not expired, because each failed trial doubles that time, to about 128 s. In the other two,
the route had no estimate of its second hop, so it got no trial.

**Tried.** A limit of 32 s left 3 of those 2,000 meshes late, two of them the same seeds that lack an estimate, and did not help the test below.
It also means four times as many trials of
dead routes, which was not measured at scale. It is not included.

**Test.** `LongOutageRecoveryTest.RequestsReturnWithinNinetySeconds` is an expected failure.
