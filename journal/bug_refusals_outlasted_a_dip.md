# Refusals outlasted a dip in rate by up to 12 s

**Found by** the [recovery campaign](recovery_campaign.md), seed 84.

**Symptom.** An office's rate fell from 66 to 13 Mbit/s for 2 s. Afterwards it sent 50 Mbit/s of bulk, and still refused a
quarter of the requests.

**Cause.** The admission limit rose by about 2% per round trip from the capacity that it had measured in the dip.

**Fix.** Requests take precedence over bulk, so the limit of an uplink or a relay is at least 60% of the rate at which all
priorities have just passed without a queue.

**Test.** `test_refusals_end_when_bulk_shows_that_a_dip_has_ended`: 74 late refusals before, and none in eight runs now.

## Without bulk, and for uploads (partly fixed)

Seeds 187 and 864 had 153 and 310 late refusals. A limit that has formed no queue for 1.5 s now rises faster, and a downlink's is at
least 36% of what it carries. After a drop, the limit of its bulk also grows while a quarter of it is unused.
`test_refusals_end_after_a_dip_at_a_relay` shows this.

`test_refusals_end_within_three_seconds_of_a_dip` is an expected failure. In seeds 173, 962 and 5161, an access link keeps the capacity
of the dip, and refusals keep the load from exceeding it. Raising `InteractiveShaper`'s rate whenever streams were refused without a
queue cut seed 5161 from 770 late refusals to 2, but raised the p99 of a real overload from 1.1-1.2 to 1.5-4.2. Raising it only to the
delivered rate left 260, and failed three overload tests. Neither is included.
