# Why real daemons are slower than simulated ones

**Problem.** 1,003 real daemons gave a p99 of 1.41 to 1.55 floors in `studio/all_pull`, and the simulator 1.08. The median request took 3.6 to 5.6 ms
more than its floor, against under 1 ms. The candidates were the emulator's tick, an office's batches and the run queue.

[A later study](stall_buffer.md) accounts for the tail and the uplink of all 1,003. For this one no idle machine was available, so these runs have one office with 143 or 40 homes on four cores of a busy one, and a ramp of 6 s. They reproduce the median.
Their p99 varies from 1.1 to 3.4 with the other load, and is not used.

## The median

`input` is one packet each way. It wakes a process seven times: the client, its daemon, the office, the server, the office, the daemon and the client.

| Excess over the floor, ms | Measured by | With pulls | Without |
|---|---|---|---|
| Seven wake-ups, each with its wait for a core and its time slice | `/proc/PID/schedstat`: waits of 0.12 to 0.18 ms, and slices of 0.05 to 0.24 ms | 1.8 | 1.2 |
| The queue of the office's uplink | The emulator's counters, for the mean packet of other runs | 1.2 to 2.3 | |
| The emulator's tick, twice | Its timing error | 0.3 | 0.3 |
| Sum | | 3.3 to 4.4 | 1.5 |
| Observed | | 3.0 to 5.0 | 1.2 to 1.7 |
| Simulated, where no process has to wake | | 0.5 | |

So the tick explains a tenth, and the wake-ups and the uplink's queue share the rest.

**Half of that queue follows from the office's wait for a core**, after which it sends what it owes in a burst. In seven pairs of runs, the office had a
core of its own (`--office-cores 1`) or shared three with the homes:

| | Shared | Its own |
|---|---|---|
| Run queue wait of its event loop | 19 to 40% | 2 to 11% |
| Queue of its uplink, ms | 1.2, 1.7, 1.4, 3.0, 2.2, 2.3, 2.1 | 0.7, 0.9, 0.6, 1.1, 1.2, 1.0, 1.3 |

The median fell in only three of the pairs, because the homes then had two cores instead of three, and waited longer. With real-time priority for all programs, one run had a p99 of 1.20 to 1.25, and the one before it 1.38 to 1.50.

**Wrong guess: the batches.** Forcing the 4 ms grid on in the simulator adds 0.4 ms. A real office that was forbidden to batch or throttle had a median of 11 ms.

With `--wakeup-us 200 --timing-error-us 150 --cpu-us 17`, the simulator has a median of 2.7 ms and a p95 of 7.8 ms, and real daemons 3.4 to 5.5 and 7 to 14. Use those options to judge a change that concerns an office's uplink.

## A fault that the noise exposed

With that noise, one or two seeds in eight had episodes in which the office sent 215 to 225 Mbit/s into its 200, and built a queue of 20 ms about once a second.
An uplink's model takes the bottleneck bandwidth from the trains of the busiest link of each window. Among 143 links that is another one each time, and it read from 6 to 356 Mbit/s,
because a late delivery compresses a train. Any reading over 281 resumed startup, although queues had measured 199 or 200 each time.

| Option | Assessment |
|---|---|
| A harmonic mean of the links' trains, as in a release | It would be that of the homes' downlinks, and also decide dominance and the service rate. Not built |
| Ignore trains among many links | A faster uplink would be found only by probing. Not built |
| Among many links, ignore them while the capacity has repeated, has not dropped, and no probe has passed it by 4% | Chosen. By calculation, an uplink that becomes faster than ever before is noticed up to 9 s later |

Simulated with that noise, on two sets of eight unseen seeds, without a placebo. It changes the bad seeds and leaves the median:

| | Before | After |
|---|---|---|
| p99 / floor: median seed; worst | 1.13, 1.18; 1.73, 2.12 | 1.12, 1.16; 1.30, 1.30 |
| p95 of the excess in ms: median seed; worst | 7.8, 7.6; 9.9, 10.5 | 7.6, 7.6; 8.0, 7.9 |
| Goodput ratio, median seed | 0.883, 0.881 | 0.887, 0.881 |

It was not compared on real daemons: in the one attempt the hypervisor withheld half of the cores.
