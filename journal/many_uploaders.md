# Many uploaders into one downlink

**Problem.** Nineteen clients that upload 10 KB requests into a server's 10 Mbit/s were served at 0.45-0.5 of
the link, with a p99 of 2 to 44 times the floor from the second to the fourth second. Through a relay it
reached 66 times, and 8 s. [We had concluded](overload_stability.md) that independent uploaders cannot be paced.
That was wrong. Traces showed four separate causes:

1. A limit travelled only with acknowledgments. At ten times the rate the FIFO dropped every packet of some
   openers for 0.4 s, and an idle opener learned of a pause by sending into the queue.
2. A fraction of a Poisson process is nearly as bursty as the process, and depends on an estimate of the demand.
3. The limit's sawtooth of 10-18% suits paced admissions. With random arrivals it followed the noise.
4. A relay holds the queue itself, so the server saw one healthy link.

Figures are medians of `simulator.sweep_overload` with seeds from 1 to 5, 7 or 11, which guided the work.
[The manual](../docs/internals/overload.md) has seeds that did not.

## What spacing can reach

A queue model with 19 openers and 0.62 of the link served gave these p99 / floor:

| Offered load | 1.2 | 2 | 4 | 10 |
|---|---|---|---|---|
| One constant gap after each stream | 1.41 | 1.41 | 1.40 | 1.40 |
| Gaps that end evenly spaced | 1.42 | 1.37 | 1.31 | 1.22 |

So about 0.7 is the most that a p99 of 1.5 allows near the capacity. Asking for a grant per request, as Homa
does for long messages, would add the round trip that the target forbids.

## Steps

Each row includes those above it. Changes that share a row were not measured apart.

| Steady state | Served at 1.2, 2, 10 | p99 / floor |
|---|---|---|
| Before | 0.45, 0.48, 0.48 | 1.37, 1.56, 1.77 |
| One gap for all, sent to recent openers | 0.45, 0.51, 0.49 | 1.34, 1.40, 1.58 |
| An initial limit from M/D/1; decreases in proportion to the delay | 0.55, 0.60, 0.59 | 1.39, 1.51, 1.52 |
| A gap per stream (`GapController`) | 0.54, 0.58, 0.68 | 1.38, 1.47, 1.36 |
| A quarter of the gain; the mean size of 128 streams | 0.55, 0.61, 0.66 | 1.39, 1.49, 1.32 |
| No repair packets without measured loss | 0.61, 0.66, 0.69 | 1.35, 1.41, 1.28 |

The last was the largest surprise: on a lossless path, the loss estimator's prior still added one repair packet
to each request, a tenth of the link.

| Onset, at ten times the rate | Slowest outcome, direct | Through a relay |
|---|---|---|
| Before | 5.0 s | 8.1 s |
| Relays write their wait into interactive headers; pauses are sent to recent openers | 4.4 | 4.2 |
| The incast itself is announced to them | 3.2 | 4.0 |
| A window from the delivery rate; its refusals end the test for a burst; acknowledgments restart the timeout | 3.1 | 3.7 |
| The window counts the backlog of a stalled session; shorter measurements behind one relay | 2.7 | 3.5 |
| Interactive packets may wait 2 s in a relay; an announcement from 30 ms instead of 50 | 2.5 | 3.2 |
| The server extends its own timeouts, since its acknowledgments wait among the uploads | 2.5 | 3.06 |
| Relays drop repair packets after 250 ms | Unchanged | 2.96 |

What remains is physics: 210-295 streams open before any announcement can arrive, and the link needs 8.7 ms
for each.

| Other change | Gain alone |
|---|---|
| The mean delay decays in silence. Refusals for a stale delay had stopped the packets that would lower it | 8 servers at ten times the rate: 0.63 served to 0.73 |
| Repair packets for measured loss continue through chance queues | 1% loss at 200 ms: early p99 2.3 to 1.3 |
| Bulk's reserved rate is a part of the measured uplink, not of an expired and so unlimited estimate | Late refusals or a p99 over 1.5 beside pulls: 6 of 40 seeds to none |
| Arrivals must explain 70 KB of a downlink's queue, and the mean size stands while it grows | Runs through a relay that refused a cold start or a burst: 5 of 60 to 3 |
| A route's queue includes what its pacer has moved into the network | Runs at 1.2 times the rate that were recognized too late: 18 of 120 to 13 |
| Each of a downlink's three intervals must add 4% of its queue | One burst that inexact ages had spread over two intervals is no longer refused |
| Intervals of 150 and 200 ms count too | At 1.2 times the rate, 3 instead of 5 of 7 bottlenecks had a late seed among nine; one more of 36 runs at 0.7 refused |

## Without gain

- **Lengthening an opener's gap by its own wait**, to move colliding openers apart. Interleaved flights end
  together, so it locked them together: p99 1.52 to 2.06 at ten times the rate.
- **Doubling the limit's step while there is no queue.** Openers that take turns form none until the link is
  full, and the limit overshot by half.
- **A whole byte for the relay's wait.** It worked, but six bits of the packet number cost nothing.
- Delays without the links' jitter filter moved 100 uploaders from 1.79 at 0.67 served to 1.63 at 0.58, which is
  about what Poisson arrivals give. A jittery downlink would always look full, so we left it out.
- A wait of 3 s in the relay instead of 2 s.
- A window without an allowance that refills refused demand that fits in 4 of 22 runs at 0.7 times the rate.

The opener's own estimate of a relay's wait no longer refuses anything. It had caused the false refusals after
failovers.

## Other networks

Three seeds each; the second figure is from before this work.

| At twice the rate | Served | p99 / floor from 4 s | Slowest at ten times, s |
|---|---|---|---|
| 2 uploaders | 0.67; 0.56 | 1.12; 1.40 | 1.8; 2.8 |
| 100 uploaders | 0.67; 0.58 | 1.79; 5.38 | Over 6, and some fail; some fail |
| 50 Mbit/s, 40 ms | 0.85; 0.65 | 1.29; 1.27 | 1.5; 2.5 |
| 3 Mbit/s | 0.53; 0.61 | 2.61; 7.86 | 5.6; 8.4 |
| 200 ms, 1% loss | 0.70; 0.55 | 1.30; 2.18 | 4.0; 6.8 |
| Beside a push | 0.54; 0.43 | 1.39; 1.59 | 2.5; 4.9 |

## Open

- The code grew: three small classes replace one function.
- Each opener may have 40 KB outstanding, which is too much for 100 of them on 10 Mbit/s. A share of the link
  instead would refuse a client's few parallel requests during a chance queue.
- The window still refuses in 3 of 60 relayed and 1 of 60 direct runs of a cold start at 0.6 times the rate and a
  burst of 0.5 s. New sessions' copies and repair packets really overload the link for a second.
- A mild overload cannot always be recognized in a second. Seeds with a late onset at 1.2 times the rate had as
  few as 122 arrivals in that second, of which the link serves 115.
