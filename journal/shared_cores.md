# Bulk on cores that are shared or stall

**Problem.** `shared_cpu` had fallen from 1.75 at 0.55 (1761b07) to 1.78 at 0.50, against a target of 1.5 at 0.6. At full size, an office that lost
a fifth of its time to the hypervisor limited its bulk for a third of the time. No test could see either, because each simulated process had a core of its own.

Figures are p99 / floor at the goodput ratio. Real ones are medians from an otherwise idle 32-core virtual machine, with ten runs of 26 s side by side
and three cores for each. The neighbouring runs slow the daemons' core, so only figures of one series compare.

## Where the time went

At b1dd1478 the daemons used 0.93 to 0.96 of their core at any goodput ratio from 0.37 to 0.55.

| Per second, at 240 Mbit/s | Offices | Homes |
|---|---|---|
| Turns of the event loop | 2,070 | 1,740 |
| Those that a request, an acknowledgment, a report or a query began | 880 | 630 |
| Wait for the core: median, 99th percentile | 0.65, 7 ms | 0.8, 6 ms |
| Bulk packets that arrived only to be relayed | 5,700 of 26,700 sent | |

The 80 requests a second took 0.25 cores by themselves. Each waits for the core at least four times.

## A shared core in the simulator

`--shared-cores` puts all processes into one run queue, charges wake-ups and GSO batches, and reads bulk by the daemon's `ReadModerator`. With 7 us a packet it gave
1.69 at 0.53 without any fitting. It predicted the goodput of each change below, but its tail is shorter: 1.3 where real daemons have 1.55.

## The lost tenth

Each candidate was reverted on the present code, in the simulator. Means of five seeds:

| Reverted | Result |
|---|---|
| Nothing | 1.56 at 0.59 |
| Probes of more than one packet per tick (1df0967e) | 1.58 at 0.59 |
| The earlier return to startup (8701c990) | 1.54 at 0.58 |
| Adding all home relays at once (9bb92e7d) | The same runs: no home relays here |
| The end of excluding a failed trial's routes (9bb92e7d) | 1.50 at 0.61 |
| That, and the deletion of the rule that a relay beside an endpoint stays only for a gain of 50% (9bb92e7d), and is tried for removal (93f16561) | 1.41 at 0.63 |

A pull that the CPU limits saw room on both access links, and tried all other offices. The limit's own variation exceeds the 8% that a trial needs, so many passed.
The deleted rule had hidden that for offices at one site. We did not restore it: **a node whose bulk waits for its CPU now reports a full uplink**, and the
existing rules for a full link do the rest. A session with under 70% of the fair rate still tries relays, so simulated `herd` on one core kept its goodput (0.72 against 0.70).

## The wait of a stall

The limit followed the mean wait of events. A stall of 20 ms delays all events of 20 ms, so that mean grows with the length of the stalls, whatever their share of
the time. The mean over *turns* does not: a stall is one turn, while a full core delays every turn. A standing wait of 10 ms still counts in full.

| Simulated; goodput ratio | By event | By turn |
|---|---|---|
| `head_of_line`, stalls of 3 ms for 20% of the time | 0.77 | 0.77 |
| Stalls of 10 ms, 20% | 0.39 | 0.71 |
| Stalls of 20 ms, 40% | 0.30 | 0.49 |

The latency was the same within 0.15. A mean over at least eight turns reacted too late to a node's own overload, and let the wait reach 10 ms; four do not.

## Changes, on real daemons

| First series, nine seeds, each on top of those above | Result |
|---|---|
| b1dd1478 | 1.85 at 0.47 |
| A full uplink at the CPU's limit; the wait by turn | 1.95 at 0.62 |
| No test for another cause of the wait | 1.59 at 0.54 |

| Second series, on 5e26b0b7, which also sends fewer packets | Runs | Result | Range of p99 |
|---|---|---|---|
| The wait by turn alone | 6 | 1.92 at 0.50 | 1.77-2.13 |
| That, with the deleted rules of routing restored | 6 | 1.90 at 0.57 | 1.73-2.03 |
| A full uplink at the CPU's limit instead | 6 | 1.86 at 0.62 | 1.80-1.93 |
| Also 15 s for a small reduction | 12 | 1.71 at 0.60 | 1.53-1.92 |
| **Also less bulk in a late turn** | 12 | **1.46 at 0.56** | 1.41-1.52 |
| That, with 1.4 times the target wait | 6 | 1.51 at 0.61 | 1.48-1.58 |
| That, with nothing sent in a late turn and a debt of 20 KB instead | 12 | 1.39 at 0.57 | 1.33-1.41 |

The last two rows together would probably meet both targets. They were not run together, and the debt was not merged: at the lowest limit it
silences bulk for 0.1 s per late turn, and its effect on stalled pulls was not tested.

**The test for another cause** restores the rate if half of it has not shortened the wait. Near the lowest limit the rate cannot halve, so the test failed by itself, and the
daemons raised their targets in turn, from 0.7 to 2-3 ms. It must stay for machines that other programs fill. A reduction that could not halve the rate now gets 15 s instead of 1 s.

**Late turns.** The slow requests came in the core's busy periods, which clusters of requests begin, and which end before the limit has moved. A late turn then
sent up to three ticks' bulk to catch up. Now it sends less than one tick's.

| Tried instead, against 1.59 at 0.54 | Result | Why not |
|---|---|---|
| The test, with a margin of 1.25 instead of 1.6 | 1.86 at 0.59 | The targets still rise in turn |
| A tick of 8 ms | 1.62 at 0.52 | Ticks are a minority of the wake-ups |
| Batches that queue for R / 10 | 1.62 at 0.53 | No gain |
| Both, with up to 40 packets | 1.62 at 0.55 | No gain |
| A lowest limit of 4 KB per wait | 1.51 at 0.51 | It only moves along the curve |
| Time slices of 2 ms; of 0.1 ms | 1.52 at 0.55; 1.67 at 0.50 | Longer slices help only among daemons. By the scheduler's rule, a daemon would wait that long behind any other program |

**Wrong guess:** that larger batches were the remedy. A lower rate does not save wake-ups either: a daemon that waits less wakes more often. In the simulator, halving
the wait raised the offices' wake-ups from 1,650 to 2,770 a second.

## The lookups of `release_day`

The homes at 20 ms from the office decide the p99, and may exceed their floor by 6.5 ms. With lookups from those homes alone, at b1dd1478:

| Excess | Simulated | Real, on 8 cores | Cause |
|---|---|---|---|
| Median | 3 ms | 6.5 ms | A bulk packet or a tick's batch in each uplink. Real daemons used 4.6 cores, and were runnable without one for 22% of the time, the office for 37% |
| 95th percentile | 5.9 ms | 10.4 ms | The probes of a [conservative uplink](peer_distribution.md#a-conservative-uplink) queue for 3 to 8 ms. A pacer also catches up after a late wake-up, by four times its mean lateness |

| Real, four seeds; the worse label | Lookups | Last home / bound |
|---|---|---|
| Before | 1.42, 1.43, 1.49, 1.61 | 1.23-1.25 |
| Probes at 0.1 instead of 0.25 of the usual speed, the low threshold also with many links, and a credit of 1.6 ms | 1.40, 1.41, 1.47, 1.52 | 1.24 |
| **The same with a credit of 1 ms** | 1.34, 1.38, 1.39, 1.46 | 1.27-1.29 |
| 0.8 ms and a tick of 0.5 ms; 7% more CPU time | 1.37, 1.38, 1.39, 1.43 | 1.25-1.26 |

Simulated with `--timing-error-us 50 --wakeup-us 100` on four unused seeds, lookups fell from 1.27-1.41 to 1.25-1.30, and those of `release_churn` from 1.33-1.59 to 1.24-1.26,
with the last home unchanged. These figures precede the longer send tick of distant homes, whose credit is unchanged. The slower probes need about 30 s instead of 10 s to find a small rise in capacity.

## What stands in the way

- **`release_day` misses 1.3** on eight cores, where a daemon still waits for a core for 16% of the time and the office for 28%.
- **A release on full cores.** With 40 homes of `release_day` on two simulated cores, lookups took 2.2 floors and the last home 1.4 to 1.5 times the bound. A lowest limit of 2 KB per wait
  gave 1.85, but 2.2 times the bound or more, because the homes then woke twice as often. Ticks of 16 ms gave 2.2. Twelve daemons on a core, each at the lowest limit, still fill it,
  so only fewer packets and wake-ups per byte help there.
- **An office on the homes' cores** gets one process's share, and homes that need less than theirs see no wait. With `release_day` on three cores it refused 3% and 28% of the new lookups in two of six runs.
- The slowest pull of `shared_cpu` gets 0.2 to 0.6 of its share.
