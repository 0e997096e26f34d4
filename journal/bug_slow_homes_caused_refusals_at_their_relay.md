# Slow homes caused refusals at another home of their relay

**Found by** the independent, model-run review of [the fix for overloaded relays](bug_many_homes_overload_one_relay.md), which caused it.

**Symptom.** The links of six of a relay's seven homes fell to 1.2 Mbit/s, or got 80 ms of jitter. Over half of the seventh home's
requests were refused, with the relay at 4% of its rate.

**Cause.** `RelayAdmission` took the median delay of four backlogged sessions for the relay's queue, although it was in their own last hops.

**Fix.** An overload of a relay needs 20 backlogged sessions. Fewer are left to their own controllers, as in 0.2.0.

**Tried.** Ignoring the delay while any session has none. In a real overload of the relay's uplink some sessions show none too, and the
median of accepted requests rose to 23-73 times the floor. Keeping four sessions for a backlog at the link to the relay passed in the
simulator, but not on real daemons.

**Test.** `test_slow_homes_cause_no_refusal_at_another_home_of_their_relay`: 50 refusals before, and none now. 
On real daemons the seventh home had no refusal in either case.

**Cost.** An overloaded relay is recognized later: in seed 138 of the recovery campaign, the accepted median is 1.96 times the floor.

## With 20 or more slow homes

A session whose data passes within 25 ms while the median waits over 50 ms is now exempt from the relay's limit, until it waits too.
Of about 60 requests of the healthy home, 46-58 were refused. Now it is 0 or 1 in ten of twelve runs, and 9 and 11 in the others; 0.2.0
failed 0-19. On real daemons one was refused.

At first this let a real overload of the relay queue again. The wait inside relays that `RelayAdmission` used was always zero, because
only acknowledgments of bulk carry it, and the round trip left out outliers. It now uses the data's own round trip. Demanding 0.4 or 2 s
without a delay before an exemption brought back 6-54 refusals.

`test_healthy_home_is_exempt_from_the_limit_of_many_slow_homes` shows the fix.

The remaining refusals came before the healthy home had become exempt. It is [within its share](fair_share.md) then, and none of 48 runs refuses it:
`test_many_slow_homes_cause_no_refusal_at_another_home_of_their_relay`.
