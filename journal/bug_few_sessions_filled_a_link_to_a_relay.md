# Under 20 sessions that filled the link to their relay were queued

**Found by** fresh seeds of the [recovery campaign](recovery_campaign.md), 5159 and 5225.

**Symptom.** An office with 13 relayed homes fell to 5.6 Mbit/s. The median accepted request took 46 times its floor.

**Cause.** `RelayAdmission` needed [20 backlogged sessions](bug_slow_homes_caused_refusals_at_their_relay.md), and each session's own
controller 200 KB, which was 4 s of its share.

**Fix.** Four sessions suffice if every stream for 0.5 s has found the link itself backlogged. Slow homes cannot cause that.

**Test.** `test_few_sessions_that_fill_the_link_to_their_relay_are_refused`. The median is now 0.96. On real daemons the p99 was 1.8.

**Cost.** That link serves requests at 0.36 of its rate instead of 0.71, and bulk takes the rest.
