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

The opener now counts each circuit's packet numbers itself. The first version acted after three lossy intervals,
in 1.3-1.8 s. Behind policers it took the home's own overflow for a lossy relay. With a minimum episode of 1.8 s it
still fired in 5 of 80 generated meshes with shaped homes; turning it off there changed nothing measurable (geometric
mean p99 1.565, against 1.556). One of 18 sessions then took over 3 s to leave, so the minimum is 1.4 s.
A faster link estimator was not tried, because it would also size repair for every overflow.

## Latency between failures

The remaining sections use the congestion controller of 0.2.0. On seed 11 of `relay_churn` the failed relay is also the
fastest, and p99 between the failures was 1.39. A few sessions never returned to it.

| Cumulative change | p99 between failures |
|---|---|
| A round trip that includes the outage no longer counts as overload, and the route returns after 0.75 s instead of 1.5 | 1.35 |
| Not kept: an office is charged only for a queue that lasts 1.5 s. The guess was that returning bulk drove requests away | 1.35 |
| An outage does not count as loss. Each priority had found its gap in another interval, which looked like a lossy relay | 1.11 |

A failed office was probed again only once a minute. On seed 1 of `relay_failure`, one home therefore failed over to the
slow direct path (p99 2.07). With earlier probes all of seeds 1-8 give at most 1.10.

## Routes that share a bottleneck

In `shared_core`, sessions added the neighbouring offices as relays, and exchanged them every few seconds for the whole run.

| Variant | Mean goodput ratio, seeds 11-13 | Lowest share |
|---|---|---|
| Before | 0.882 | 0.49 |
| A replacement is on trial. Noise passed the 8% threshold, so the exchanges went on | 0.886 | 0.57 |
| A probable duplicate of the direct path must also gain 50% | 0.890 | 0.69 |
| `routing=single_path`, for comparison | 0.891 | 0.59 |

## Second routes on shaped downlinks: not solved

Behind a token bucket or Wi-Fi, packet trains overstate the capacity, so a full link seems to have room. These are 80
generated meshes with such a home and several offices.

| Variant | Geometric mean p99 | Goodput ratio |
|---|---|---|
| Unchanged (placebo) | 1.56 (1.53) | 0.840 (0.843) |
| Not kept: a failed trial marks the node's link as full at that rate | 1.54 | 0.839 |
| Not kept: a route that gained under 50% is removed again, as a second trial | 1.54 | 0.840 |
| Not kept: the same for every route | 1.53 | 0.843 |
| `routing=single_path`; its lowest share falls from about 0.3 to 0.03 | 1.44 | 0.826 |
