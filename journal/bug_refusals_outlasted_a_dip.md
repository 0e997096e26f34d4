# Refusals outlasted a dip in rate by up to 12 s

**Found by** the [recovery campaign](recovery_campaign.md), seed 84.

**Symptom.** An office's rate fell from 66 to 13 Mbit/s for 2 s. Afterwards it sent 50 Mbit/s of bulk, and still refused a
quarter of the requests.

**Cause.** The admission limit rose by about 2% per round trip from the capacity that it had measured in the dip.

**Fix.** Requests take precedence over bulk, so the limit of an uplink or a relay is at least 60% of the rate at which all
priorities have just passed without a queue.

**Test.** `test_refusals_end_when_bulk_shows_that_a_dip_has_ended`: 74 late refusals before, and none in eight runs now.

## Without bulk, and for uploads

Seeds 187 and 864 had 153 and 310 late refusals. A limit that has formed no queue for 1.5 s now rises faster, and a downlink's is at
least 36% of what it carries. After a drop, the limit of its bulk also grows while a quarter of it is unused.
`test_refusals_end_after_a_dip` shows this.

## Estimates that refusals kept from rising (partly fixed)

| Seeds | Cause | Fix |
|---|---|---|
| 1330, 5161 | `InteractiveShaper` grew only while packets waited for it, which refusals prevented, for good | It tries a higher rate, and returns to the earlier one if a queue forms |
| 173, 347 | A relay paced requests at its uplink's capacity in the dip, and the office took that delay for load. Bulk at that rate confirmed the capacity | After a drop, only a queue confirms it. Pacing also follows the shaper's higher rate |
| 208 | The limit for uploads took their usual delay for a sign of a nearly full link | After a drop, it accelerates while the delay is as short as before |

Of 91 simulated dips below the demand, 20 had 5,254 late refusals in all, and now 5 have 393. The third fix alone left 3,452, and all but the
first 781. An earlier attempt that raised the shaper's rate without returning had raised the p99 of a real overload from 1.2 to 1.5-4.2.

**Test.** `test_refusals_end_after_a_dip`.

**Cost.** In 70 lasting drops below the demand, the geometric mean of the accepted p99 rose from 1.9 to 2.2 times the floor, and that of the
median from 1.05 to 1.07.

## The usual delay of bulk

In seed 1453, pushes refilled the relay after the dip. Their usual delay of 16 ms exceeded the limit's target of 5 ms, so half of the uploads were
refused for as long as the pushes lasted. While bulk refills a downlink after a drop, the target now allows for the usual delay. In 16 seeds, late
refusals fell from 2,509 to 434 (`test_usual_delay_of_bulk_does_not_hold_the_limit_down_after_a_dip`). The accepted p99 of 70 lasting drops stayed at 2.0.

**Still open.** Each step of the limit takes a round trip, so at 180 ms a few dozen requests are still refused late. Letting the limit return to
the usual rate without regard to the carried rate cut the late refusals of 100 dips from 103 to 70, but raised that p99 to 2.6. It is not included.
`test_refusals_end_within_three_seconds_of_a_dip` is the expected failure.
