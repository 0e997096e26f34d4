# Under 20 sessions that filled the link to their relay were queued

**Found by** fresh seeds of the [recovery campaign](recovery_campaign.md), 5159 and 5225, and by the independent, model-run test of
the core, with 16 real homes and a relay of 5 or 10 Mbit/s.

**Symptom.** An office with 13 relayed homes fell to 5.6 Mbit/s. The median accepted request took 46 times its floor.

**Cause.** `RelayAdmission` needed [20 backlogged sessions](bug_slow_homes_caused_refusals_at_their_relay.md), and each session's own
controller 200 KB, which was 4 s of its share.

**Fix.** Four sessions suffice if every stream for 0.5 s has found the link itself backlogged. Slow homes cannot cause that.
They also suffice after 1.5 s of delay, since a narrow uplink of the relay leaves that link idle. There the median fell from 7-109 to 1.0-1.1
with 16 or 18 homes, and a healthy home beside 6 or 13 slow ones had no refusal in 40 runs. In 2 of 20 runs the p99 was still 4 and 12.

**Test.** `test_few_sessions_that_fill_the_link_to_their_relay_are_refused`. The median is now 0.96. On real daemons the p99 was 1.8,
against 93 in 0.2.0. `test_overload_of_a_relay_by_sixteen_homes_is_refused` has the 16 homes, whose real p99 fell from 15 s to 0.13 s.

**Cost.** That link serves requests at 0.36 of its rate instead of 0.71, and bulk takes the rest.
