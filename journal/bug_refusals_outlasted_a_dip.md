# Refusals outlasted a dip in rate by up to 12 s

**Found by** the [recovery campaign](recovery_campaign.md), seed 84.

**Symptom.** An office's rate fell from 66 to 13 Mbit/s for 2 s. Afterwards it sent 50 Mbit/s of bulk, and still refused a
quarter of the requests.

**Cause.** The admission limit rose by about 2% per round trip from the capacity that it had measured in the dip.

**Fix.** Requests take precedence over bulk, so the limit of an uplink or a relay is at least 60% of the rate at which all
priorities have just passed without a queue.

**Test.** `test_refusals_end_when_bulk_shows_that_a_dip_has_ended`: 74 late refusals before, and none in eight runs now.
