# An office's uplink while its host stalls

**Problem.** 1,003 real daemons of `studio/all_pull` had a p99 of 1.42 to 1.69 floors at a goodput ratio of 0.80 to 0.85, and the simulator 1.08 at 0.89.
At full size an office sent 91 to 94% of its link, and the goodput ratio was 0.79 to 0.82.

## Where the bytes and the milliseconds went

An instrumented build of b1dd1478 counted each office's bytes by kind, and the load generator recorded when each request reached the server.
These are two runs of `./dev bench --scale 0.166 studio/all_pull`, seeds 701 and 702, on 32 otherwise idle cores. A third lost 11 cores to steal time, and is left out.

| Percent of the uplink | The busiest office | The other six | Simulated without stalls, those six |
|---|---|---|---|
| Bulk packets | 61, 69 | 75-85 | 83-90 |
| Of which resent after a loss; after a timeout, nearly all needlessly | 1.0-1.1; 0.4-0.5 | 0.8-1.3; 0-0.3 | |
| Of which through a relay, which cannot help. An office below 85% of its capacity reported room | 13, 22 | 2-9 | 2-4 |
| Replies, with their headers | 15.5, 15.8 | 6-11 | 6-11 |
| Their repair packets | 4.3 | 1.6-2.8 | 1.5-3.0 |
| Acknowledgments, input, copies and link control | 1.6 | 1.0-1.6 | 1.1-1.7 |
| **Above the shaper's limit** | 3.0, 4.5 | **2-8** | 1.5 |
| **Credit that overflowed while bulk waited**, for a stall or the CPU's limit | 5, 14 | **1.4-6.3** | 0 |

So real offices send the same bytes as simulated ones, and the gap is idle time.

| Excess over the floor, ms | Median request | p99 of that part | Mean of the slowest 1%, each part capped at 30 |
|---|---|---|---|
| The client wakes and connects | 0.2-0.5 | 3.5-6.3 | 0.7-1.3 |
| From there to the server | 2.6-2.8 | 19-25 | 13-17 |
| Back, with 2.0 to 3.5 ms in the office's uplink | 6.3-6.9 | 24-46 | 19-23 |

The slowest 1% have a median floor of 46 to 59 ms, against 140 to 150 for all, and none of them has a relay on its best route. 13 to 42% of them are a round trip late or more,
which includes the retransmissions. **Each office waited for a core for 30% of the time**, and computed for 37%. Its timers were over 2 ms late for 270 to 390 ms of each second, and up to 22 to 95 ms.

A trace of the kernel's scheduler, with one office on three cores, shows why. The office was preempted every 0.5 ms of its CPU time, and 97% of its wait was behind homes' daemons
and load generators. Another core was idle for only 11% of it. Each of those processes has the office's weight and uses 1% of a core, so the office always yields.
That is the test bed's doing. A hypervisor has the same effect at full size.

## Three mistakes of the shaper

| A trace showed | Cause | Change |
|---|---|---|
| Drains for up to 23% of the time, at a limit below the capacity | After a stall the shaper sends its credit at once. That queue, up to 12 ms, passed the threshold of 2 ms | `StallBuffer` predicts each packet's wait in a FIFO at the known capacity. The uplink's and the links' controllers see only the rest |
| Capacities of 180 to 194 Mbit/s on a link of 200, kept for up to 6 s. They also counted as variation, which speeds up probing | A drain averages the arrival rate, and a stall in it adds idle time | After such a pause, a short drain that ends a probe does not lower the capacity |
| In about one seed in five, a p99 of 2.3 to 2.5 | The rate passed that low capacity, startup resumed and lifted the limit. The links' own rates add up to several times the uplink | With many links the limit doubles per second instead, as after an own queue |

**The burst is not the mistake.** An uplink cannot make up for idle time. What a shaper sends after a stall only fills the FIFO, and that queue is what keeps the link busy during
the *next* stall. So the credit is a standing queue, and the question is its depth. One more millisecond delays every request by that much, and gains a millisecond for each stall that is longer.
The old credit followed the mean lateness of timers, which hardly notices a few long stalls. The depth now converges to what 12 stalls a second exceed, within 1.6 to 8 ms.
A host that never stalls, or rarely and for long, keeps the minimum.

## Results

Simulated with `--wakeup-us 200` and `--process-stall-percent`, on seeds that were not used for tuning. Cells are the median p99 / floor at the mean goodput ratio.
"One office" is `all_pull` with 144 homes, `large_mesh`, a ramp of 5 s, `--cpu-us 10` and `--timing-error-us 150`.

| Scenario; seeds | Stalls | Before | After | Median excess, ms |
|---|---|---|---|---|
| One office; 8 | None | 1.14 at 0.889 | 1.14 at 0.891 | 2.3, 2.4 |
| | 12% of 3 ms | 1.25 at 0.815 | 1.23 at 0.849 | 3.6, 5.1 |
| | 25% of 2 ms | 1.24 at 0.787 | 1.24 at 0.863 | 4.5, 6.6 |
| | 25% of 8 ms | 1.59 at 0.654 | 1.65 at 0.775 | 6.4, 10.6 |
| `few_pull --scale 0.075`; 3 | None | 1.07 at 0.882 | 1.06 at 0.879 | 1.2, 1.2 |
| | 12% of 3 ms | 1.18 at 0.770 | 1.19 at 0.798 | 1.9, 2.4 |
| `degraded --scale 0.075`; 3 | None | 1.15 at 0.875 | 1.12 at 0.877 | 1.4, 1.4 |
| | 12% of 3 ms | 1.24 at 0.801 | 1.28 at 0.845 | 2.6, 4.4 |

The p99 of the excess rises by 1.6 to 2.7 ms for the one office with stalls. `herd`, `release_day` and `relay_failure` (6 seeds) and `shared_core` (30) changed by no more than their seeds differ.

**On real daemons the gain is smaller, and not established.** One office with 144 homes ran on four cores of a busy machine, alternately, on seeds 31 to 35:

| | Before | After |
|---|---|---|
| The shaper's mean limit, Mbit/s | 196, 192, 190, 196, 193 | 198, 197, 198, 198, 199 |
| Overflowed credit, percent of the uplink | 0-0.1 | 0.9-2.7 |
| Goodput ratio | 0.885, 0.864, 0.856, 0.879, 0.847 | 0.885, 0.858, 0.883, 0.883, 0.846 |
| p99 / floor | 1.17, 1.22, 1.22, 1.22, 1.24 | 1.21, 1.61, 1.26, 1.21, 1.38 |
| Time over 2 ms late, ms per second | 24, 24, 61, 51, 91 | 45, 88, 42, 47, 214 |

The limit is now right. But that office used the `BatchGrid`, whose credit of 6 ms had covered more stalls than the new depth of 2.1 to 3.7 ms does, and the other load differed between the runs.
1,003 daemons with a ramp of 9 s gave 1.39 at 0.83, 1.63 at 0.81 and a run with refusals at 0.69 before the change. After it, one run completed, on the seed of the last: 1.48 at 0.84.
Their offices waited for a core for 37 to 46% of the time.

### Each change, and what failed

One office, on the 5 or 10 seeds of the tuning unless stated. The rows were measured on successive builds.

| Option | Outcome | Kept |
|---|---|---|
| Subtracting the predicted wait, with the old credit | 0.830 to 0.832 at 10% of stalls, and 0.760 to 0.826 at 30%, where the `BatchGrid` lengthens the credit | Yes |
| The depth from the stalls | On the 8 unseen seeds, against a depth fixed at its minimum: 0.818 to 0.849, and 0.778 to 0.863 | Yes |
| The same for 5 stalls a second instead of 10 | 0.866 for 0.858, at a p99 of 1.36 for 1.31 | No |
| Keeping the capacity after a pause | 0.856 to 0.861 | Yes |
| The gradual end of the limit | The worst p99 falls from 1.39 to 1.35. Those seeds had no episode of 2.5 without it either | Yes |
| Treating a window with a pause as served at the known capacity | It confirmed a wrong 161 Mbit/s for 11 s. At the limit instead: 0.861 for 0.859 | No |
| Ignoring trains up to 1.2 times the capacity; asking twice the rate of trains for a token bucket | No change | No |
| Refilling the queue at 1.5 times the rate, so that replies to the stall's requests get ahead | No change in the simulator, whose servers answer at once. 1,003 real daemons: 2.00 at 0.79, and 2.34 at 0.74 with 7 cores of steal time | No |
| A depth that 30 stalls a second exceed | 1,003 real daemons, one run: 1.77 at 0.78 | No |
| The same buffer for each link of a shared node | `few_pull` with 12% of stalls, 3 seeds: 0.798 to 0.818, or 0.803 without the subtraction. It adds work to every packet of an office, and was not tried on real daemons | No |
| Time slices of 3 ms instead of 0.5 ms, for all daemons | 1,003 real daemons, one run: 1.32 at 0.86. One office, five runs: 1.16 to 1.28 at 0.856 to 0.886. The wait for a core is no shorter, and a home beside a busy program [gains from short slices](link_control.md) | No, but worth more runs |
| `--office-cores 2` for the 1,003 daemons, to take the scheduler out | It leaves the homes 8 cores, and the run collapses | |

## What stands in the way

- **A stall longer than the depth leaves the uplink idle.** With 10% of stalls of 15 ms, the goodput ratio is 0.79, which is nine tenths of that without stalls. Offices lost 12% to steal time in the full-size run that gave 0.79.
- **A request passes its office twice, and waits out any stall that it meets.** A p99 of 1.2 allows about 10 ms on the short paths that decide it. On one machine that takes an office with priority over the
  homes, which the benchmark excludes, or homes that use less CPU time.
- **A link that fills a home's downlink has no such buffer**, so `few_pull` gains least.
