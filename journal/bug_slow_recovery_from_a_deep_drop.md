# Many transfers recover slowly from a deep drop in rate (open)

Found by the [recovery campaign](recovery_campaign.md), in the simulator. In 0.2.0 these cases have longer medians.

**How it shows.** An office with 50-150 transfers falls to 5-10 Mbit/s, behind a buffer that then holds over a second.
Requests are still slow, and a few fail, 3 s after the data in flight has passed.

**Cause.** Such a queue makes every circuit time out, and the traffic that follows takes most of the new rate.

**Tried.** A shrinking window and one padded probe per link reduced it, but not to 3 s.

**Test.** `test_many_transfers_recover_from_a_deep_drop_within_three_seconds`, an expected failure.

With 30 pulls behind a shaper that falls from 100 to 10 Mbit/s, the median recovers but the tail does not always:
`test_lookups_recover_from_a_tenfold_drop_of_a_shaper_rate` had a p95 of T / floor under 2, and 8.2 after changes
elsewhere in the core. That was not traced, and its p95 is an expected failure too.
