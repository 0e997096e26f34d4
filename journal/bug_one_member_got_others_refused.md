# One member's load got another's requests refused

**Found by** an independent, model-run test of the main job under uneven load.

**Symptom.** One home copied files of 30 KB on 32 or 64 keep-alive connections. Another home made 10 lookups a second. If the files went to the office, 80-88% of
those lookups were refused, with `downlink_mbit=0.0`. If they came through a relay of 20 Mbit/s, 73-100% were. The copying home was never refused.

**Cause.** A bottleneck had one limit, and every opener got the same pause, fraction or gap. Open streams cannot be refused, so they refilled the queue, the
limit never ended, and it fell only on members with new streams. The named capacity was what open streams had left of the link.

**Fix.** [A member within its fair share is not refused](fair_share.md). A refusal names the downlink's whole rate.

**Test.** `test_small_uploads_cause_no_refusal_at_another_home`, `test_small_downloads_cause_no_refusal_at_another_home_of_their_relay`,
`test_member_under_its_share_is_not_refused` and `FairShareTest`.
