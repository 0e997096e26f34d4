# Many transfers recover slowly from a deep drop in rate (open)

Found by the [recovery campaign](recovery_campaign.md), in the simulator. In 0.2.0 these cases have far longer medians.

**How it shows.** An office with 50-150 transfers falls to 5-10 Mbit/s, behind a buffer that then holds over a second.
Requests are still slow, and a few fail, 3 s after the data in flight has passed.

**Cause.** Such a queue makes every circuit time out, and the traffic that follows takes most of the new rate.

**Tried.** A shrinking window and one padded probe per link reduced it, but not to 3 s.

**Test.** `test_many_transfers_recover_from_a_deep_drop_within_three_seconds`, an expected failure.
