# The link's rate controller

Figures are "headline at goodput ratio", from the simulator unless marked as real. Each pair was
measured just before and after that one change, so pairs are not comparable with each other.

## Problem

The link must be full and its FIFO almost empty, at 5-200 Mbit/s and 20-250 ms, without trusting
loss. A controller that finds capacity by raising its rate until it sees a queue overshoots for a
whole round trip: 25% too fast for 250 ms is 62 ms of queue.

## Design

Hold the rate at the measured arrival rate, and look for more with pulses that a pause repays before
any feedback arrives. The queue that a failed pulse builds is then independent of the round trip.
`docs/congestion-control.md` has the result. What follows is what went wrong on the way.

## Pulses

| Symptom | Cause | Change | Result |
|---|---|---|---|
| Real processes: goodput ratio 0.005, while the simulator gave 0.9 | Requests alone exceeded the initial share, so bulk never sent and nothing was sampled | Interactive load that causes no queue is a lower bound on the share | Normal start |
| With wake-ups 1 ms late: 0.14 | A pulse is a few milliseconds long, and late timers cut it short | Pulse length and pacing credit follow the measured timer lateness | 0.88 |
| Overshoot after a host stall | One late packet tilted the least-squares slope | The median of pairwise slopes | Gone |
| Overshoot beside cross traffic | Trains understate the capacity there, which overstates the spare rate | A margin on the peak rate; take 80% of what is found | Gone |

The lesson of the first two rows: a simulator with exact timers hid both. `--wakeup-us` exists since.

## Base delay

| Symptom | Cause | Change | Result |
|---|---|---|---|
| Both directions loaded, 100 ppm of drift: 0.62 | Each base was a windowed minimum, and neither direction was ever empty | The two bases must sum to the base round trip; a pause once a second | 0.92 |
| A route change of a few ms: 0.55 | The added delay looked like a queue, and the rate fell without end | A level plateau of minima raises the base | 0.91 |
| 20 homes at one core bottleneck: headline 17-32 | A full buffer is a level plateau too. Links adopted it as their base, and the others then took it for TCP and competed | A plateau with over 7% loss is no route change; a minor link needs three checks to compete | 1.56 |

## Last miles

| Symptom | Cause | Change | Result |
|---|---|---|---|
| Token-bucket shaper: 3.45 | A full bucket passes every pulse, so the rate rose, emptied the bucket and collapsed, periodically | Remember the rate at which that happened, for 20 s | 1.07 |
| Policer: no delay signal at all | | A cumulative-sum test for loss above the background; hold the delivered rate | 1.03 |
| Shallow buffer, real processes only | Host stalls raised the maximum delay, so overflow no longer coincided with it | A likelihood-ratio test that tolerates outliers | Detected |
| Bulk that starts after a TCP download: 0.60 | It competed from its own tiny share | Compete from the peak rate, which trains measure through a full FIFO | 0.83-0.89 |

## Fairness at a bottleneck in the core

With one fixed target, any division of the link is an equilibrium: Jain's index was 0.63. A target
that falls with the rate, as in Swift's flow scaling, has one equilibrium, but the approach to it slows
with the square of the round trip. A separate term with the same pace for every link gave 0.83-0.89.
`cases/fairness_core` later measured 0.898-0.996 over five seeds. It stays noisy because the links belong to different nodes, so the
only shared signal is a queue that we keep at 1-2 ms, close to its noise.

## Tried and dropped

Several senders replying into a buffer smaller than one reply reach 2.1-2.9. Pacing their bursts more
slowly, in proportion to the buffer, left the geometric mean over such scenarios unchanged (1.96): it
gained 0.03 of goodput and took one scenario from 1.23 to 1.95, because a slow reply is late too.

Two more attempts at the core bottleneck, with `routing=direct` and 60 us of host noise, where Jain's
index is 0.69-0.93 over eight seeds (0.95-1.00 with default routing). A slow link measures about 1 ms
more queue than a fast one, because its few packets land behind the others' batches, and that cancels
the difference between their targets. A target that also rises by 0.5-1 ms per halving of the share
raised the lowest share from 0.26-0.59 to 0.48-0.81, but the headline with default routing from 1.16 to
1.21. Equalizing on the minimum over a whole window changed nothing.

Ignoring short queues while near the receiver's ceiling looked good when up to 15 ms and all loss were
ignored unconditionally (0.860 to 0.872 goodput on 72 churn runs). The safe form, which still reacts to
a queue that lasts 120 ms, gained nothing on 148 runs. Lowering the allocator's largest headroom from 6%
to 4% gained 0.004 of goodput and cost 0.02 of headline; raising it to 9% gained 0.04 and cost 0.015.

## The standing queue

The benchmarks ask for 0.85 of the link and we delivered 0.92, while every request waited behind the
1-2.5 ms that delay control needs as its signal. A lower target would remove it, but with host noise
above the target the rate would fall without bound. A fixed 2.5% under a measured capacity cannot.

| 88 single-sender runs | Median headline | Goodput ratio | Median with a late host |
|---|---|---|---|
| Delay control alone | 1.096 | 0.915 | 1.150 |
| 2.5% headroom | 1.084 | 0.902 | 1.115 |
| 4% headroom | | | 1.110 |
| No bulk at all | 1.050 | | 1.081 |

"A late host" is `--wakeup-us 150 --timing-error-us 100`, which matched real processes on a busy
machine within 5%. Behind 6 ms of jitter the loaded headline now equals the unloaded one, 1.23.

Headroom had an effect that we had not planned: it refills a token bucket, the peak rate jumps, and
the limit was released as if the link had become faster. Recognizing that cycle took single senders
behind a bucket from 1.26-1.77 to 0.98-1.04. Keeping the headroom behind every short buffer instead
cost 0.07 of goodput at a 1 ms FIFO and gained nothing there.

For several senders the receiver makes the same inference from a constant rate behind a common queue
(seed 3069: 3.88 to 1.40). With a tolerance of 3% it mistook a home's share of a core bottleneck for a
bucket, and the lowest share there fell to 0.11; six windows within 1% do not.

## Late hosts

| Symptom | Cause | Change | Result |
|---|---|---|---|
| `long_haul` at 0.84-0.87 with a late host | A stall tilted even the median slope of a short pulse, always to "full" | The slope of the lower convex hull | 0.88-0.91 |
| The same, in some seeds | A false 1 ms buffer. After a stall the next packet was skipped as clumped unless it was lost, so high delay seemed to predict loss. Raising the test's threshold first was a wrong guess, and only made it rarer | Count those deliveries | 0.89-0.91 in eight seeds |
| Real `herd` on six contended cores: 0.22-0.31 | The office was preempted for up to 10 ms between stamping and sending, and took that for a full uplink at a tenth of its rate | Subtract the measured send delay | 0.45; the office then got only 0.3 core |
| The same, at a relay's downlink | A capacity of 65 was accepted against a peak rate of 100 | Require 78% of the peak rate, not 60% | 75 of 119 late-host runs reach 1.5 at 0.85, from 68 |
| Real `bufferbloat` beside a busy loop on every core: 1.22 | The daemon waited for the other task's time slice | Ask for 0.5 ms slices | 1.19, one run each |

## churn and rate_drop

Both missed their targets on real processes (1.48 against 1.35; 977 ms against 900).

| Symptom | Cause | Change | Result |
|---|---|---|---|
| `rate_drop`: 797-912 ms | The collapse limit came and went with each sample for 40 ms, and each millisecond at the old rate queues ten | Hold it while the queue grows | 763-826 ms |
| `churn`: 11 ms of queue when the push starts | Pulses miss the node's bursts of acknowledgments, and overshot by 6% | Small steps for the last tenth | No change in the median; the mean peak queue of 60 starts fell from 7.0 to 5.6 ms, with the hull |
| 20 ms of queue at random times | One lost acknowledgment made the responder copy every reply to the standby for 220 ms | Stop at the next acknowledgment | Seed 1: 1.65 to 1.21 |
| The same, less often | A cluster of requests on a link without bulk drains only through the headroom | Headroom of 1.3 times that load, not 0.7 | Median 1.23 to 1.20 |
| Every reply 0.9 of its serialization late | Paced at the peak rate, it interleaves with other links' bulk | Three times the peak rate there | Median 1.21 to 1.19 |
| Late pulls under half their share in 12 of 48 runs | A link's requests counted against its bulk grant | Grants are for bulk alone | 8 of 48 |

## Requests throttled by bulk's rate

Three faults had one shape: a rate learned for bulk limited requests.

- Without bulk, one overflow of a 3 ms buffer set the burst rate to the idle share of 2 Mbit/s for good.
  25 such homes had a headline of 5.7 *unloaded* and 1.2 loaded. The limit now falls in steps,
  recovers, and stays above four times the requests' own load.
- Beside other links' bulk, order-preserving jitter delays every packet by nearly its maximum. The
  spread vanished, the jitter estimate followed, and the remaining 4 ms looked like a queue. One run
  refused 696 streams.
- A link that had yielded to a TCP download held its requests to 1 Mbit/s as if they were a flood.

The first of these had a deeper cause, found only when its test kept flipping. Behind a 3 ms uplink
buffer, all but the first of a batch of MTU probes overflowed. That counted as a suspected black hole
and caused another batch, forever: 71% of an idle uplink. Losses beside a delivered packet of the same
batch no longer count, and eight seeds of `cases/short_buffer` without bulk went from 1.26-2.24 to
1.18-1.21.

## One fix, two regressions

Correcting the buffer test's bias also removed much of its power, and the policed home of `last_mile`
reached 2.1 in 8 of 14 seeds. The trace showed a second fault: the office had taken three full home
links for a full uplink, because one link's jitter hid its queue and made it a witness. With that fixed
3 of 14 remained, and none with a test that looks at the top fifth of the delays.

Jitter was the highest of twelve samples less the lowest, so one host stall gave a link a 4 ms
allowance for good. At a core bottleneck that link took the most: Jain's index was 0.48-0.98 with a late
host. With the second highest sample it is 0.95-1.00.

## TCP behind a short buffer

Variants of `household` on real processes showed bulk starving at a 20 ms buffer: CUBIC kept 5-18 ms,
under the 20 ms that marks competition and far above our target. A floor of half the peak rate, for a
formerly dominant link that has seen over 6 ms for 2 s, took bulk from 12% to 31% of the link and the
contended headline from 2.27 to 1.25. Buffers of 10, 35 and 60 ms were unchanged at 34-37%.
