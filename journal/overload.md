# Interactive overload (P5)

## Problem

Refusals must arrive within a round trip plus 100 ms, accepted requests must stay under 1.5 times
their floor, refusals must end within 3 s of the overload, and demand that fits must not be refused.

The first design ([fault_testing.md](fault_testing.md#interactive-overload)) passed two tests with
periodic arrivals, one of them with a relaxed limit. With 6,040 daemons it refused 2-8% of all lookups
although they fitted, and went on refusing for 9 s after an overload.

We first built a matrix: Poisson arrivals of 10 KB lookups at 10% of a bottleneck for 4 s, twice its
rate for 8 s, and half of it for 6 s. A second run offers 60-65%, then half a second of the link at
once. Unless stated, the bottleneck is 10 Mbit/s and the round trip 80 ms. Each cell has the slowest
refusal beyond the round trip in ms, the accepted requests' p99 / floor from the third second on, and
the last refusal in s after the end. Seed 1, simulated; the last column has the range of six seeds.

| Bottleneck | Before | After | p99 / floor |
|---|---|---|---|
| A client's downlink | 63, 1.11, 3.1 | 63, 1.16, 0.5 | 1.15-1.28 |
| The same with a pull | 71, 1.17, 4.0 | 65, 1.19, 0.7 | 1.15-1.26 |
| The same at 250 ms | 88, 1.15, 3.1 | 91, 1.24, 0.5 | 1.22-1.31 |
| The same behind a relay | Not run | 42, 1.41, 0.5 | 1.12-1.44 |
| A route on which every link has that rate | 152, 2.91, 5.5 | 51, 1.17, 0.9 | 1.17-1.69 |
| A core link that 4 sessions share | 300, 1.70, 5.8 | 20, 1.18, 0.5 | 1.16-1.19 |
| An uplink that 19 sessions share | 141, 1.17, 5.5 | 103, 1.15, 0.9 | 1.14-1.16 |
| The same with pulls | 79, 1.44, 5.5 | 45, 1.17, 0.9 | 1.17-1.29 |
| The same at 250 ms | 1,415, 26.5, 2.2 | 126, 1.11, 1.5 | 1.08-1.41 |
| The same with 2% loss | 1,075, 68.3, 2.2 | 229, 1.19, 0.9 | 1.13-1.19 |
| The same at 1.1 times the rate | 102, 1.15, 5.0 | 54, 1.16, 0.4 | 1.11-7.4 |
| The same at 6 times the rate | 136, 1.15, 6.0 | 41, 1.31, 1.6 | 1.12-1.83 |
| An uplink of 100 Mbit/s at 40 ms | 260, 1.44, 6.0 | 19, 1.35, 0.0 | 1.23-1.35 |
| One client's downlink that 8 servers share | 687, 25.0, 5.7 | 689, 43.8, 0.7 | 34-53 |
| Runs that refused demand that fits | 15 of 16, at 65% | 2 of 108, at 60% | |

## Design

Two parts: move the queue into the node, then judge that queue.

| Question | Options | Choice |
|---|---|---|
| When to decide | On every packet, with a stored verdict. Or once per new stream | The latter. The stored verdict outlived its cause at an opener that received nothing |
| Overload or burst | A backlog that is long for 300 ms. Or one that grows in three intervals of 100 ms | The latter: a burst's backlog shrinks. It ended the refusals after a burst in every case |
| What to charge | Bytes as they are written. Or the mean stream size at admission | The latter, which does not oscillate behind a server that takes 100 ms to reply |
| When it ends | When under half of the limit is used. Or when offered streams times their size fit the carried rate | The latter. At half the link's load the former kept refusing for 3-6 s |
| The uplink's rate | The capacity that bulk has learned. Or a shaper with its own rate | The latter; see below |
| The CPU | The same detector, with the backlog counted while the socket is late. Or a rule without state | The latter; see below |

### The uplink

`UplinkShaper` groups feedback by sending time and waits for its mean age. When the modem's queue grows
faster than time passes, every group is judged before its feedback arrives. At 250 ms the node sent
48 Mbit/s into 10 for the whole run and never learned a capacity. Bursty requests also made it learn
8 or even 4.7 of 10 Mbit/s, which then looked like an overload.

`InteractiveShaper` groups feedback by arrival instead: behind a standing queue, that rate is the
capacity. It replays the recent interactive packets through a FIFO of that rate, and pauses for as
long as they would still queue. Alone, this took the 250 ms case from a p99 of 68 to 1.5.

| Step | Gain |
|---|---|
| Pause once per flood, not in every window | The pause had outlasted an overflowed queue by 0.5 s |
| Refusals start when the FIFO is predicted to be under 50 ms, or after 0.7 s | Few refusals wait in the modem |
| The rate grows from what was delivered, not from itself | At 100 Mbit/s it had reached 151. p99 1.5-1.6 to 1.4 |
| Growth risks 4 ms of queue, not 10 | There, 1.5 to 1.3 |
| A measured flood bounds bulk too | With pulls, 1.2-2.1 to 1.15-1.19 |
| Behind 25 ms of queue, a link's interactive packets keep to its controller's rate | Core link: 658 ms and 6.2 to 54 ms and 1.6 |
| A window on every relayed circuit | Behind a relay, p99 22-107 to 1.1-3.1. Timeouts had prevented the samples that enabled the window, and retransmissions ran at 100 Mbit/s |
| The wait reported to routing uses the current rate and ignores backlogs under 1 s | There, to 1.12-1.44: sessions had moved to a direct path of 240 ms |

### What only real offices showed

- **Time stands still within a turn of the event loop.** A bucket 48 KB deep released 48 KB per turn,
  which is 20-40 Mbit/s at turns of 10 ms, even at an unlimited rate. The allowance now covers the
  loop's measured lateness. A minimum share kept as "one packet per interval" had the same flaw.
- **Acknowledgments starved replies**, first in the shaper and then in the scheduler's bound per call.
  The interactive priority now has half of the rate, and a bound of its own.
- **A stalled host delays every link**, as a flood does. A flood must now explain the delay, and show
  at least the rate that was just carried.
- **Counting the backlog whenever the socket was late** learned a capacity of 0.2 Mbit/s during a
  restart, and refused 80% of requests 10 s after it. Ignoring the socket let the busiest office
  collapse during its ramp. It now refuses while the socket's queue has stood for 300 ms and exceeds
  20 ms, which leaves nothing to unlearn.

## Tried without gain

- Doubling the limit's step after five periods without a queue. Paced admissions see no queue until the
  link is full, so it overshot by half. The step now doubles only at 1.2 times the measured capacity.
- The highest peak rate of any link as the uplink's floor. On real hosts it reaches 6,000 Mbit/s.
- Copies of refusals on the standby circuit during an overload.
- Bounding a link's predicted own queue. It cut single-link refusal times from 63 to 28 ms, and made
  other seeds late.

## Several servers and one downlink: attempts at the servers

Twice the load of a 10 Mbit/s downlink, spread over several servers; times in ms, from the fifth second.

| Variant | 2 servers: p50, p99 | 4 servers | 8 servers and a pull | Refusals end |
|---|---|---|---|---|
| As above | 141, 284 | 96, 269 | 1,493, 5,133 | Within 1.6 s |
| The client refuses while its downlink has a queue | 227, 630 | 252, 827 | 319, 1,009 | Not at half load |
| **Overflow behind a queue of over 50 ms does not count as loss** | 96, 230 | 93, 156 | 314, 807 | Within 0.8 s |
| Both | 178, 458 | 247, 862 | 191, 436 | Not at half load |

Overflow had raised each link's loss estimate, and the repair packets then kept the queue full. The
client's on-off refusals made their own bursts, and hid the overload from the servers' rate limits.

That table is one workload seed, and a lucky one. The eight-server test failed under the other
compiler, and then on eight of ten seeds: p99 is 0.8-7.4 s where measured, and the slowest request takes
8.4 s. Two servers give 115-367 ms and four 108-253 ms. Each of eight servers may keep a quarter of the
peak rate for requests, so none builds the backlog that starts refusals. Two more attempts failed:

- A sixteenth instead of a quarter while loss exceeds 12%: eight servers failed on every seed, and four
  on four of ten.
- Client refusals only after 2-2.5 s of a 100 ms queue: p99 of 0.4-1.4 s with eight servers, but in about
  half of the runs the refusals outlasted the overload by over 3 s, and four servers became worse.

The eight-server case was disabled for a while, and is enabled again with the same limits and seed. The
fix is a second trigger in `OverloadDetector`: a smaller backlog behind a network queue of over 100 ms.

| Backlog, and consecutive 100 ms intervals | Eight servers: seeds that pass |
|---|---|
| No trigger | 2 of 10 |
| Any backlog; 3 or 5 | 8 of 10; the failures include refusals at 0.6 of the link's rate |
| 20 KB; 5 or 7 | 28 of 30 |
| 50 KB; 3 or 4 | 29 of 30 |
| 50 KB; 5 or 7 | 28 of 30 |
| **50 KB and not below its first value; 4** | 28 of 30 |

The last condition costs one seed, but keeps a shrinking burst from counting as an overload. Two and
four servers pass on all 30 seeds, with a p99 of 102-168 ms. Seeds 16 and 27 of the eight still exceed
the p99 limit. The next section replaced this trigger.

## Refusing at the opener

A wider matrix of 42 cases showed more than eight servers: 500-600 refusals late by up to 0.7 s, and a
collapse when 19 clients upload into one downlink. Its cells are the median seed's, simulated, at twice
the rate: late refusals, the slowest request in s, and p99 / floor from the fifth second. Lower seeds
guided the work. These are seeds 501-520 (before: 501-505), run after the last change.

| Case | Before | After |
|---|---|---|
| 2 servers | 361, 2.1, 1.38 | 0, 0.5, 1.10 |
| 8 servers and a pull | 537, 3.1, 1.58 | 0, 0.7, 1.12 |
| 8 servers at 250 ms | 699, 4.0, 1.88 | 0, 1.1, 1.05 |
| 8 servers at 40-200 ms, replies of 1-19 KB | 697, 3.6, 5.2 | 0, 0.9, 1.42 |
| 8 servers, 2% loss | 626, 3.3, 1.71 | 0, 0.9, 1.19 |
| 8 servers, a buffer of 2 s | 1,136, 6.5, 42 | 0, 0.9, 1.10 |
| 8 servers, a buffer of 50 ms | 7, 4.8, 23 | 0, 0.9, 1.10 |
| 4 servers behind a relay | 696, 4.9, 19 | 0, 1.4, 1.34 |
| 1 server, six times the rate | 426, 1.9, 1.20 | 0, 1.8, 1.18 |
| An uplink at 250 ms, a buffer of 2 s | 90, 1.7, 1.05 | 0, 1.8, 1.06 |
| An uplink at six times the rate | 56, 2.1, 1.51 | 0, **3.9**, 1.44 |
| 19 uploaders | 0, 7.2, 37 | 0, 1.8, 1.38 |
| 40 uploaders into 50 Mbit/s | 0, 3.7, 6.9 | 0, 1.2, 1.19 |
| 19 uploaders at six times the rate | 0, 11.4, 74 | 0, 5.4, **11** |
| 19 uploaders behind a relay | 0, 12.6, 89 | 0, 5.9, **19** |

Only the receiver sees the sum. It could move the queue into the senders with a ceiling, or act on the
opens. We chose the opens: a ceiling leaves each of eight servers an eighth of the backlog to detect,
and cannot bind 6,000 clients that send one flight each. A lower minimum rate during a flood, the
ceiling's cheap form, left the time of detection unchanged.

### Telling a flood from an overload

`IncastMonitor` says only that several links keep the downlink full. Each verdict on top of it
was run against 65% load and a burst:

| Verdict | Result |
|---|---|
| 150 KB of queue, counting 12% of a busy period, while streams keep opening at half their peak rate | Refused demand that fits in up to 10 of 10 seeds. Repair packets make 65% into 85% of the wire |
| 200 KB, and the rate of opens has risen 1.75 times | Still up to 20 of 20, in cold starts, whose first flights are copied |
| **The opens, times the streams' mean size, replayed through a FIFO of the measured rate** | None, except through a relay |

The last is the sender's own test, 200 KB that has grown three times, on a computed backlog. The size
comes from the streams' highest offsets, so duplicates and loss hardly bias it. It also finds the
overload behind a 50 ms buffer in 0.3 s instead of 1 s. A server sees uploads late and incompletely, so
it dates them by the queue's delay, counts gaps in stream IDs, and is told of streams that still wait.
Without that report, one seed in ten never detected 40 uploaders.

### Steps

| Step | Gain |
|---|---|
| Reports announce the flood; senders time out later, and send no repair packets or copies | 8 servers: onset 1.10 to 0.81 s. The downlink had carried three times the payload |
| Loss during a flood is not learned | 2 servers used 0.42 of the link afterwards, now 0.73. Behind 50 ms of buffer, refusals had outlasted the overload by 6 s |
| One probe stream per second instead of an expiry | With an expiry of 0.7 s, all uploaders resumed together, and p99 was 100 |
| Half the target delay for a downlink; at most 20 ms for any limit | 8 servers and a pull, worst p99: 2.0 to 1.4 at two thirds of the target, 1.3 at 0.4 |
| The routes' round trip, not the last hop's | 4 servers behind a relay used under a third of the link in 6 of 30 seeds, then in none |
| An office demotes a backlogged circuit after 1.5 s if it sends no bulk to that hop | 4 servers behind a relay: p99 16 to 1.29. Demoted, they ran at 2 Mbit/s, and so stayed backlogged |
| Refusals beyond 1,000 per second move to the openers | 2,000 homes at 20 us per datagram, from the third second: 460-1,030 late refusals per second to 0-13, p99 3.1-5.1 to 1.0-2.0 |
| The socket's delay counts in the uplink's limit | 600 homes at 26 us: p99 of the last 3 s, 2.0-3.8 to 1.04-1.07, with a third fewer admitted |
| A route announces 1.5 times what fits | At 70 us, 19 sessions' detectors had refused at the server and saturated it: 3,650 late refusals to 0, p99 38 to 1.9 |

Without gain: resetting the competition verdict or ignoring the buffer's depth in a flood; subtracting a
flight's own queue from the delay, which only moved along the same trade of p99 against utilization; and
telling routing of the flood.

## Late refusals at the onset

| Cause | Fix | Gain |
|---|---|---|
| Overflow looked like an MTU black hole. Seven probes per link refilled the FIFO at 30 Mbit/s, while the shaper paused to drain it | Losses in a flood do not count for the MTU | Uplink at 250 ms, worst of ten seeds: 292 late to 0 |
| The pause ended after 400 ms, and used the first, overstated capacity | It follows later windows, and ends when a later packet is reported | A 2 s buffer at 250 ms: 110 late to 0 |
| It left out urgent packets | They count | A 2 s buffer, worst seed: 63 to 2 |
| Growth from a first guess overshot to 14 of 10 Mbit/s | It risks at most 40 ms of queue | Six times the rate, worst seed: 65 to 1 |
| A route's refusals kept its own queue standing | The opener refuses while the backlog drains | Six times the rate: 414 to 0 |
| On real daemons a backlog left at 1.4 times the peak rate for a round trip | It may exceed that rate by 12 ms per feedback loop | At 250 ms: 108-163 late to 0 |

A fixed 5% above the peak rate also fixed the last, but a relay then kept its queue to itself, and the
client missed the flood in 4 of 60 seeds. A fixed 12% left refusals 3-16 ms late at 250 ms.

Two causes of refusing demand that fits turned up on the way:

- A shaper rate of 6 for 10 Mbit/s never grew, because 1% loss hid steps of 3%. It now grows from
  itself while it is under 0.9 of the links' peak rate. At 70% load, 17 of 60 seeds refused, and now 5.
- A burst that spanned two intervals grew by 1% in the third. The last interval must now add 4%. This
  delays some uplink overloads, whose queue is level during a pause: the median onset went from 0.6 to
  0.9 s, and from 2.1 to 3.9 s at six times the rate.

## Open

- The requests of an overload's first 0.3-0.9 s are accepted and queue. Refusing them would refuse
  bursts too. At 1.1 times the rate, detection can take 2 s.
- Uploads are detected after 0.7 s, because they cross the queue first, and after 1.6 s behind a relay,
  which hides its own queue. A queueing delay in interactive headers would show that.
- Independent openers thin their streams at random, so a p99 of 1.5 at 10 Mbit/s and 80 ms allows only
  about half of the link.
- In one run of twenty, a few refusals of an uplink's onset are late. We did not find the cause.
- Of 900 test cases with seeds 61-90, five fail: three on p99 (1.52, 1.91 and 2.06) and two on
  utilization (0.49). The suite runs seeds 1-4.
- 6,000 homes that all start using one office within 16 s saturate it for good in the simulator at
  14 us per datagram, before and after this work.

[overload_stability.md](overload_stability.md) continues with the design that replaced these detectors.

## A test whose workload depended on the compiler

`OverloadRun` drew a request's client and server in the arguments of one call, which GCC and Clang evaluate in opposite orders. So each seed had two workloads. At 25bdce3a the
sanitizer build's `UploadsSeed3` had a p99 of 132.05 ms against a limit of 132, and the release build passed. Keeping only GCC's order would have dropped the failing workload, as a review pointed out.
So the cases with four seeds now run both orders in both builds, with the same limits, and the miss is an expected failure. It is not fixed, and the commit that caused it was not sought.
The CPU and sixfold cases keep only GCC's order.

No commit had to cause it. On 48 other workloads the p99 was 123.6 ms with a standard deviation of 5.2, and three exceeded 132. An opener uses its turn at a random time,
so the tail follows from the utilization, and only a lower one buys margin:

| 48 workloads | Mean p99; highest, ms | Over 132 | Served load |
|---|---|---|---|
| Uploads' delay weighs 1.5 | 123.6; 143.9 | 3 | 0.654 |
| 1.7, with 2.5 times the gain of the gaps | 121.6; 133.6 | 4 | 0.631 |
| 1.9, with that gain | 120.5; 131.6 | 0 | 0.619 |
| 2.3, with that gain | 118.7; 133.8 | 1 | 0.591 |
| **1.8** | 120.5; 131.5 | 0 | 0.630 |

On 24 workloads the gain alone moved the mean by 2 ms, which is noise, so it stayed. A weight of 2 served relayed uploads below the sixfold test's 0.55, and so did 1.8 until a relay's delay weighed
1.6 instead of 1.9. The expected failure is gone, but a workload can still exceed the limit by chance.
