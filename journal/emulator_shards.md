# Dividing the emulator among threads

## Problem

302 daemons gave the simulator's result. With 604 on 16 cores the emulator's timing error reached 20-29 ms, with stalls of about
45 ms, and the result was 1.7-2.1 instead of 1.09. The goal is 1,000 daemons on 32 cores with under 1 ms at p99.

The figures below are from four cores of a 32-core virtual machine whose other cores were busy. The hypervisor withheld 0.01 to 0.4
of those four. The runs of 1,000 daemons are in the last section.

## The stalls

We expected `sched_rt_runtime_us` to throttle the thread, but on this machine it equals the period. A real-time loop that logs
gaps of over 2 ms, for 4 s:

| Its load | On the same core | Gaps |
|---|---|---|
| 100% | Nothing else | None |
| 100% | A normal task | 54 ms, once a second |
| About 90% or 50% | A normal task | None |

That is the behaviour of the kernel's fair server, which gives starved normal tasks 50 ms in each second. Any kernel worker on
that core is such a task. The old design invited it: one thread read every packet, ran the model, and also wrote packets until it was 300 us
late, so it filled its core before its writer threads helped. Those had real-time priority on the daemons' cores.

The synthetic load has 1,003 namespaces. Seven offices send 1,400 bytes to each home in turn, and 16 threads receive and acknowledge
every second packet. Rates include the acknowledgments; one run each:

| Packets/s | Old: main thread + writers, cores | Error p99 | One shard | Error p99 | Two shards | Error p99 |
|---|---|---|---|---|---|---|
| 45,000 | 0.59 + 0.45 | 7.2 ms | 0.90 | 19 ms | 0.54, 0.59 | 0.72 ms |
| 90,000 | 0.70 + 0.99 | 5.2 ms | 0.98 | Over 100 ms | 0.73, 0.81 | 0.39 ms |
| 150,000 | 0.85 + 1.39 | 14 ms | 0.97 | Over 100 ms | 0.89, 0.97 | 29 ms |

Two repeats of two shards at 90,000 gave 0.53 ms and, under the profiler, 1.8 ms. The generator could not offer the old design more
than 165,000 on these cores, so its main thread stayed under 0.9 and the 50 ms stall itself was not reproduced in the emulator.

## Roofline

At 90,000 packets a second, a packet takes 18 us:

| Part | Share |
|---|---|
| `write` to the TUN device, which runs the receiver's IP and UDP input | 42% |
| The same call waking the receiver | 28% |
| `epoll_wait` and `recvmmsg` | 12% |
| The model, copies and the thread's own sleep | 18% |

Any emulator behind real sockets pays the first two rows, so a perfect one would be 1.4 times as fast: 80,000 packets a second per core
instead of 55,000. That rules out a faster single thread, a memory-mapped ring or io_uring as the remedy.

One real office with 143 homes moves 25,000 packets a second in 0.41 cores, wake-ups included. Seven need 175,000 and
about 3 cores, or up to 4.5 at the synthetic load's highest cost. Their daemons and load generators need 7 x 1.8 = 13 cores.

## Design

| Option | Assessment |
|---|---|
| More writer threads | The reader remains one thread, and the writers preempt daemons |
| One thread for the model, others for input and output | Keeps one model, but every packet crosses threads twice, the second time when it is already due. Not built |
| An emulator process per group of nodes, joined by the tunnel | Exists for several machines, but pays for UDP, clock estimates and a runner each. Not measured |
| A model per thread, each with its own nodes and core | Chosen |

The source's shard runs the uplink and the core path and posts the packet ahead of its time, as between machines. The hand-over
therefore wakes nobody and costs no accuracy. Control commands are tasks in the same mailbox, so no lock covers a model.
A core bottleneck is one queue, so a site that ever has one stays on one shard.

With an office on one thread and its 90 homes on another, the threads took 0.16 and 0.35 cores, so receivers count twice.
The first estimate of a node's traffic used only the roles. It missed the pulls between homes in `consumer_studio` by a factor of 2.8,
so the fair rates of the planned bulk streams now count too. 1,003 daemons get 10 threads.

Limiting the threads to a third of the cores was wrong for small machines. One CUBIC stream at 1 Gbit/s on four cores, alternately:

| | Mbit/s | Error p99, ms |
|---|---|---|
| Old | 965, 965, 965 | 1.3, 1.0, 2.8 |
| One shard | 820, 867, 901; later 963 | 16, 13, 11 |
| Two shards, now the default there | 965, 965, 965 | 3.2, 1.6, 3.6 |

The old design had the lower error here, because its writers could use any core.

## Halted cores

`studio/all_pull --scale 0.0237 --duration 56`, which is a seventh of the goal, on one shard. The variants ran in turn:

| | Error p99, ms | Steal, cores | p99 / floor | Of the requests that met no stall |
|---|---|---|---|---|
| Old | 1.17, 0.30, 0.84 | 0.14, 0.01, 0.05 | 1.41, 1.55, 1.61 | |
| New | 0.95, 1.23, 0.50 | 0.11, 0.22, 0.04 | 1.46, 1.42, 1.31 | 2.12, 1.24, 1.31 |
| New, `--keep-awake` | 0.41, 0.24, 0.23 | 0.09, 0.01, 0.01 | 1.39, 1.20, 1.22 | 1.25, 1.19, 1.23 |

Goodput ratios were 0.865-0.882. In an earlier series the old design had 0.28-0.62 ms and 1.17-1.39 at a steal of 0.02-0.04, and the new one
1.2-1.6 ms and 1.39-1.75 at 0.23-0.34. We suspected that the new design causes steal. Eight alternations under the synthetic
load showed steal rising and falling on the whole machine, and the error following it in both. That makes the suspicion unlikely, but does not
exclude it.

`--keep-awake` also lowered the error in three of four synthetic pairs (2.2 to 0.8, 4.2 to 2.1, 1.0 to 0.4, and 0.3 to 0.8 ms). It stays
off, because such loops [made stalls longer](emulator.md#where-50-ms-of-timing-error-came-from) on machines with a CPU quota.

## Requests that met no stall

A stall runs from the time at which a delivery or a wake-up was due until it happened, if that is over 1 ms. The obvious test, whether
a stall overlaps the request, is biased: a request that is slow through the product's fault is longer, overlaps more stalls, and would
be excused more often. The window is therefore two floors from the start, whatever the outcome.

The figure can exceed that of all requests, as the 2.12 above does. The sample is smaller, and it sees neither a stall of a daemon's own core nor
of a relay's machine. A real-time probe on every core would see the former, but would preempt the daemons 1,000 times a second.

## 1,003 daemons

`studio/all_pull --scale 0.166` on an idle machine with 32 cores, 1761b07 and ea345587 in turn, without `--keep-awake`:

| | Error p99, ms | Steal, cores | p99 / floor | Goodput ratio | `lookup-10k` that met no stall: count; p99 / floor |
|---|---|---|---|---|---|
| 1761b07 | 11.7, 19.1, 34.2 | 2.37, 1.86, 0.11 | 2.25, 2.36, 2.23 | 0.65, 0.66, 0.68 | |
| ea345587 | 0.77, 0.69, 1.38 | 0.20, 0.11, 0.51 | 1.41, 1.50, 1.55 | 0.84, 0.83, 0.82 | 557, 809, 196; 1.60, 1.74, 1.81 |

The busiest emulator thread was 47-53% busy. The old emulator had its largest error in the run with the least steal, so the hypervisor
does not explain it. The product changed between the two commits too, but not on the packet path, so the gain is attributed to the test bed.

Two things remain. The simulator gives about 1.09 at 0.88 for this scenario, and an emulator error under 1 ms does not account for the
difference; the wait of 1,000 daemons for 22 cores is the next suspect, and nothing measures it yet. And with 1,000 to 2,700 stalls in a run,
only 2-7% of the requests meet none. Those have short floors, which is probably why their ratio is *worse* than that of all requests. At this
size the figure needs a threshold relative to the floor before it says anything.
