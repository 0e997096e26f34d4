# A large office's openers refused streams over 3 s after its overload

**Found by** the simulated sweep of a large office: 2-6 refusals per run came later than P5 allows.

| Cause | Fix |
|---|---|
| Openers could send 1.3 times the admitted rate. When the demand fell, the throttle lowered that rate too, and lasted for 1.9 s. Openers keep a limit for 2 s more | The allowance does not fall below that of the last refusal |
| While the first stream after a limit's expiry awaited its answer, the opener applied that limit again, for up to 1 s | That ends two round trips after the expiry, by which time a busy opener has its answer |
| A stall of the host within 2 s of a refusal caused another, and renewed those 2 s | The lower limits on the wait need a demand of half the capacity |

At 4.8 times the capacity, 48 seeds had 184 late refusals before and none afterwards. On a host that stalls for 5% of the time, the last
fix ends the four that remained in 30 seeds.

**Tried.** A shorter lifetime of the limit also works here, but homes of a full studio send too rarely to meet such a limit.

**Tests.** `test_refusals_end_within_three_seconds_of_the_overload`, `LoadShedderTest.ThrottleEndsOnceTheDemandFallsBelowTheRateThatWasServed`
and `StallJustAfterAnOverloadCausesNoRefusal`, and `OpenThrottleTest.CpuLimitAwaitsItsRenewalOnlyJustAfterItsExpiry`.

**Cost.** None was measured. All of this is simulated.
