# Relays that fail, return or become lossy

On meshes whose relays fail and return repeatedly, p99 was reported at 1.65 between the failures, at a goodput
ratio of 0.74-0.83. All figures here are simulated, with the congestion controller of 0.1.0 unless noted.

## Goodput

`routing/relay_churn`, with dedicated relays, did not reproduce it: 1.13-1.18 at 0.86-0.87.
`routing/home_relay_churn`, where homes relay and the offices' uplinks are the limit, reproduced the goodput
but not the latency. Without events it gives 0.85-0.87 with full uplinks, which is therefore its ceiling. With
events, 5% of the uplinks was idle. Another 5% carried bulk that one office relayed for another: sessions took
a moment's spare capacity after a failure, and then stayed.

| Cumulative change | Mean goodput ratio of the whole run, seeds 1-4 |
|---|---|
| None | 0.800 |
| A failed route does not count towards the route limit, and a confirmed bottleneck holds only near its rate | 0.801 |
| An office offers only what remains if its own clients double their rate | 0.808 |
| Decisions are frequent again after a route fails | 0.809 |
| A session leaves an office that its own clients fill | 0.821 |
| Not kept: a home relays while its owner uses up to 1 Mbit/s instead of 0.4 | 0.824 |

The first row was the first guess, from route logs in which sessions waited 30 s. It gained nothing measurable,
because other sessions took the capacity. One seed varies by about 0.01.

On the fresh seeds 11-14 the kept changes raised the ratio from 0.817 to 0.837, and from 0.845 to 0.868 in the
seconds between the failures. One of the four seeds fell, by 0.016. With two seeds each, `herd`, `pull_surge`
and `shared_core` moved by under 0.01, and `relay_failure` fell from 0.874 to 0.862.

## A lossy relay

In `routing/lossy_relay`, requests left a relay with 30% loss after 4-5 s, and bulk never did. A link's loss
estimate averages 4,096 packets, and reaches the opener only in probes.

The opener now counts each circuit's packet numbers itself, and requests and bulk leave after 1.3-1.8 s. It needs three
consecutive lossy intervals, so that one overflow or outage does not count. A faster link estimator was not tried,
because it would also size repair for every overflow.
