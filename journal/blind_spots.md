# Finding blind spots with one-factor sweeps

## Problem

P4 was missed in 100 of 600 generated scenarios, and reading their slowest requests one by one showed
a different cause each time. A generated mesh draws a dozen features at once, so a fault that needs
one narrow condition is both rare and hidden behind the others.

## Method

Two steps, all simulated:

1. Group the generated scenarios by their last miles. Deep buffers without bursty loss missed in 1 of 35,
   policers in 23 of 43.
2. Take a plain network and vary one thing: 57 variants (jitter, buffer, reordering, a changed rate or
   round trip, and so on) at three rates, on one link and on three meshes with several. Then about 100
   variants of `churn`, `herd`, `detour`, `household` and `relay_failure`. Read the table for cliffs.

The 600 are seeds 6001-6300 of the generator as it was then, and 7001-7300 without token buckets and
with homes far from each other. We tuned on all of them. A count of misses moves by up to 8 with any
change, so only larger differences, or a directed scenario, show a gain.

## What was wrong

| Cliff | Cause | Change | Gain by itself |
|---|---|---|---|
| A request took 6.8 s behind a 3 ms buffer at 5 Mbit/s, with no fault | The buffer holds one packet. No train arrived, so no peak rate was known, and every retransmission left at line rate | `BurstLimit` learns from the flights' own losses, and replaces the limit that needed a peak rate | That mesh from 11.7 to 1.3; 117 meshes with policers from 1.45 to 1.34 |
| With that, bulk fell to a fifth of such a link | Lucky pairs had supplied the peak rate. Without it, serialization looked like a queue | The lowest extra delay of large packets stands in, and marks the buffer as shallow | Goodput ratio from 0.16-0.26 to 0.71-0.88 |
| Requests behind a shared policer failed twice in a row, every 10 s | The capacity was measured exactly at once, and then grew again after 8 s until the bucket was empty | A bucket's rate is kept for 2 minutes | 118 meshes with buckets from 1.52 to 1.42; to 1.38 with a ceiling for a lone link too |
| A policed downlink stayed full under a correct ceiling | The ceiling was raised by up to 10% for loss on the way, and its own overflow counted as such | At most 3% | 1.37 to 1.35, within the noise |
| 150 Mbit/s behind 1.6-2.5 ms of jitter gave a goodput ratio of 0.49-0.85 | Spreads under 1.5 ms were dismissed as host noise, and an estimate of zero could never rise. Such jitter still lifts every packet of a fast link over its target | The threshold is 0.6 ms | 0.92, for 0.01-0.03 of headline |
| `churn` with 2-4 ms of jitter reached 2-3 | A fast hop spaces the trains that jitter has joined alike. Three in a row passed for a faster link, and a pulse queued 55 ms | No such jump under jitter | 30 runs from 1.60 to 1.46 |
| A 3 ms buffer at 90 Mbit/s gave 2.07 | Only the ends of replies overflowed, and the test for a shallow buffer diluted them | It looks at the top tenth of the delays, not the top fifth | 72 runs: 6 above 2, then none |
| 25 homes with 3 ms buffers gave 2.2 with a late host | Until the depth was known, flights left at three times the peak rate | Three losses in a flight end that | 1.28 |
| After a drop to a tenth, a shared downlink took 10 s to fill again | Its old peak rate made it look like a token bucket | A link that has carried more is none | 2-3 s |
| After a path grew by 110 ms, a relayed session refused 276 requests in 10 s | The lowest RTT sample lives 10-20 s, so the rise looked like a wait in the relay and closed the window | The hops' base delays raise it | No refusal, but requests of 1.2 s |
| | The responder heard of the hops only with the opener's next keepalive | The opener probes once per round trip while its requests are late | 0.4 s |
| After a drop of the home's downlink, the session stayed on the slow direct path for 30 s | The relay was charged for the queue | The charge is dropped when the direct path shows the queue too | Goodput ratio from 0.49 to 0.89 |

Together with the other changes of the same days, the misses fell from 100 to 75, the mean headline from
1.32 to 1.27, and the runs with a stream under half its share from 34 to 15.

On 200 meshes that we had not seen (9001-9200 of the changed generator), the gain is smaller: misses fell
from 54 to 42. Those of requests with loss fell from 36 to 21, and those without rose from 27 to 31,
which pacing may explain: it turns a lost flight into a slow one. The p90 of the headline fell from 1.79
to 1.64.

The same sweeps caught a regression that no test had. Spreading a city's standbys over offices let a
home's directory sessions claim the second relay of `relay_failure`, whose headline went from 1.12 to
over 2 on 8 of 12 seeds. Its slowest request still met the target.

## Why P4 is still missed

Most remaining misses have a home under 25 Mbit/s whose replies and bulk come from different senders.
The bulk sender hears of a reply one of its own round trips later. Until then the reply's 14 KB, repair
included, drain through what bulk leaves free: about an eighth of the link, or 60 ms at 15 Mbit/s. A second
reply in that time waits, or overflows a small buffer.

| Smallest buffer plus bucket | Slowest home under 12 Mbit/s | 12-25 | Above 25 |
|---|---|---|---|
| Under 40 KB | 37 of 124 | 3 of 31 | 2 of 13 |
| Larger | 20 of 152 | 12 of 106 | 5 of 174 |

Giving up goodput does not remove them:

| Largest headroom | Misses | Mean goodput ratio | Runs under 0.85 |
|---|---|---|---|
| **6%** | 75 | 0.88 | 102 |
| 12% | 74 | 0.87 | 138 |
| 30% | 56 | 0.81 | 322 |

A client could ask its bulk senders to pause when it sends a request. We did not build that: the pause
arrives in time only if the bulk sender is nearer than the server, and the ratio is worst where the
server is the nearest.

The other misses have a narrow home as their best relay, which routing leaves on purpose, or a round
trip near 20 ms, where the timers of one recovery add a few tenths.

## Tried without gain

| Idea | Result |
|---|---|
| Bursts at 1.8 or 10 times the peak rate beside other links' bulk, not 3 | 72 and 90 misses |
| Buffers of up to 45 ms count as shallow | 71 |
| That, with more copies of small packets | 84 |
| Smaller steps above a jittery link's peak rate | No better headline, and 1-2% less goodput |
| A fall of the peak rate from three agreeing trains | Faster recovery in some meshes, slower in others |
| Keeping a capacity that the link has never exceeded, instead of letting pulses test it | 3 of 12 misses behind shapers went away, but a first rise in rate took 3 s longer. On the uplink alone it broke the relay owner's limit |
| A relay demotes only the excess over 40 Mbit/s of requests | A third fewer refusals at that rate, and more for a sender that cheats |

## Cliffs that remain

- Replies of 50-60 KB are bulk. On a link without a grant they take up to 0.8 s.
- A relayed session that needs 40 Mbit/s for requests and their repair is demoted, and refused.
- A relay whose rate drops below its sessions' requests is tried again after about 7 s, which costs
  requests of 2-3 s. Sessions take 10-15 s to leave a hop that loses 30-70%.
- Jitter of 25 ms, above the estimator's limit, halves the goodput of a fast link.
