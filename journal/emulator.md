# The WAN emulator

## Problem

Real daemons need the simulator's network model behind real sockets, with an error well below the
few milliseconds that the controller regulates, at up to 1 Gbit/s and on hundreds of machines.
`netem` is absent from some kernels, and would be a second model to keep in step.

All figures are from a 32-core virtual machine that other builds kept busy.

## Namespaces and cleanup

Named namespaces (`ip netns`) outlive a crash. Anonymous ones, held by the emulator's descriptors and
entered through `/proc/PID/fd/N`, vanish with their last process. Children die with the runner: the
emulator and load generators at end of input, the others through `PR_SET_PDEATHSIG`. `sshd` forks
into new sessions and escapes both, so it gets a PID namespace.

Closing a TUN device waits for RCU grace periods. Closing 300 in turn took 19 s; with a thread each,
1 s.

## Throughput

The writer threads of this section have since been [replaced](emulator_shards.md).

A write to a TUN device runs the receiver's network stack, and for a TCP acknowledgment the sender's
too, so writes dominate.

| Design | CUBIC over 1 Gbit/s | Mbit/s | Timing error p50 / p99 ms | Cores |
|---|---|---|---|---|
| One thread | 1 stream | 742 | over 100 | 0.99 |
| One thread | 300 nodes | 187 | over 100 | 0.95 |
| Writer threads when behind | 1 stream | 964 | 0.27 / 3.6 | 1.4 |
| Writer threads when behind | 300 nodes | 939 | 1.0 / 89, and 7,515 TUN drops | 3.3 |

The one-thread rows ran on busier cores than the others, so they overstate the gain. The main thread
still writes whatever is less than 300 us late, so light load pays for no hand-over. The last row is
beyond what the emulator does accurately; the likely limit is the one thread that serves the office.

## Timing error

A wake-up cost about 60 us of CPU: 4,500 a second used 0.29 cores, nearly half of it in the
scheduler. Timed wake-ups are therefore rounded up to a 200 us grid, which bounds their rate and
moved the median error from 0.04 ms to 0.11 ms. Its saving was not measured alone.

We expected busy cores to be the worst case. The opposite holds, because a halted virtual core wakes
late. On `bufferbloat` with Vantage, side by side:

| Cores | Error p99 / max ms | Headline |
|---|---|---|
| Otherwise idle | 1.07 / 7.6 | 1.27 |
| Kept awake by `SCHED_IDLE` loops | 0.24 / 0.84 | 1.27 |

The headline did not move, so the test bed does not spin.

That error covered delivery only. The time that a packet waited in the TUN queue was not measured, and
has [since been removed](#kernel-timestamps-instead-of-wake-ups).

## Several machines

The source's machine runs the uplink and the core path, and sends the packet on at once with its due
time. Transit then overlaps the emulated delay. Due times travel in the first machine's clock: one
estimate per machine instead of one per pair. In the unit test it stays within 0.3 ms under 200 ppm
of drift and one-sided queueing.

A core bottleneck is one queue. Routing its packets through an owning machine would add a hop, so
placement keeps such a site on one machine instead.

Rehearsal with namespaces as machines, 4 ms apart and with clocks 1,000 s apart:
`studio/mass_failure --scale 0.01` on four machines had a timing error of 0.12 ms at p50 and 2.9 ms at
p99, which includes the outer emulator's.

### Where 50 ms of timing error came from

With 6,040 daemons on 156 machines the error was 0.1 ms at p50 and 12 to 53 ms at p99, on machines
that were two thirds idle. The machines' virtual network is a userspace tunnel that costs about the
same per datagram whatever its size, and each emulated packet was one datagram. Lateness on arrival
was not recorded apart from lateness of delivery, so the first step was to split the two.

A packet has 10 to 125 ms of modelled delay to spend. The emulator now holds it for half of what
exceeds 8 ms and sends it with the others for the same machine. The most urgent packet releases a
batch, so placement keeps a site together: two machines then have three distinct delays between
them instead of ninety.

`all_pull` with 604 daemons on 10 machines, one run each:

| | Packets per datagram | Tunnel's cores | Error p99, median / worst machine | Largest error |
|---|---|---|---|---|
| One packet per datagram | 1 | 0.38 | 0.9 / 4.8 ms | 198 ms |
| Batches, sites kept together | 19 | 0.11 | 1.1 / 3.0 ms | 22 ms |
| Also `SCHED_IDLE` loops on every core | 18 | 0.09 | 3.2 / 6.3 ms | 79 ms |

At full scale on 107 machines, batches hold 5 packets and the median machine's p99 fell from 17-53 ms
to 1.1 ms (`all_pull`) and from 12.5 to 1.0 ms (`degraded`), with 696 cores instead of 1,248. The
daemons also ran under `nice 5` in the new runs; the gains of batching, placement and priority were
not separated. What remains follows the time that the hypervisor steals: 0.3 ms with none, 2 to 5 ms
at 19%.

Keeping the cores awake, which helped on one machine, was a wrong guess here. Fully busy machines
stalled for 60 to 80 ms at a time, as they would under a CPU quota. It also moved the result, from
1.52 at a goodput ratio of 0.84 to 1.30 at 0.74, so single runs at this size differ by that much.

### A core for the emulator

On one machine the emulator's main thread gets a core of its own. On several it does not. With it
pinned, a mass failure at full scale had a timing error of over 15 ms at p99 on 7 of 104 machines,
against at most 9.4 ms on other machines before. `degraded` with 604 daemons, on the same 11 machines
and once each:

| Main thread | Machines with late arrivals at p99 | Largest error, median machine | Headline |
|---|---|---|---|
| Not pinned | 0 | 7 ms | 1.35 |
| On the first core | 2 | 42 ms | 1.36 |
| On the last core | 2 | 27 ms | 2.46 |

One office's machine lost 38 to 47% of its time to the hypervisor, rising from run to run, so this is
weak evidence. The cause was not isolated.

### A steady clock

The first estimate of the reference clock, a line through two exchanges, stepped by up to 0.9 ms
when a new exchange became the fastest. That is within the timing error, but it moves the delay of
every path of a machine at once, which is exactly how a full access link looks to the daemons. The
estimate is now a weighted least-squares line through blocks of 16 exchanges, each reduced to its
fastest request and fastest reply. On the same kind of machines it stays within about 0.1 ms of a
straight line and moves by at most 0.05 ms at a time once the traffic has started. In the next
`all_pull` run the goodput ratio was 0.66 instead of 0.44, but the product had changed as well.

### Losing a machine

The coordinator used to wait 5 s for each event's counters, one machine after another, and dropped
whoever was late. A lost machine thus delayed the event, and 11 live machines were once dropped with
it. Now the machines agree on an event 0.5 s before it is due, the coordinator reads all of them at
once for at most 0.4 s, and a late machine only misses that round: it still gets the result.

### The history checker

Recording all 700,000 streams would have meant teaching the load generator the checker's payloads
and scripts. Instead the checker's own applications run on a sample of homes and on every office,
beside the load. Times are converted to the first machine's clock, whose error of about 1 ms is well
below the shortest one-way delay, so no effect precedes its cause. Its first full-scale run found
streams that hung for 87 s without an error, which the load generator had only counted as failed.

## A lighter test bed

In the full studio on two-core machines, the median office's daemon used 0.35 cores, the emulator 0.26 to
0.32, and everything else 0.47 to 0.74, mostly the machines' own userspace network. The timing error was 2
to 10 ms at p99.

### Kernel timestamps instead of wake-ups

A packet entered the model when it was read from the TUN device. So every send woke a real-time thread,
which preempted the sender, and a late wake-up became network delay that no figure showed. A packet socket
on the same device gives each packet's time of transmission. The emulator now polls those sockets, at least
once per millisecond and per shortest one-way delay, and replays the packets in time order. A test stops the
emulator for 1.5 s and still gets the packet on time. With fewer than four cores, no writer thread is used.

Rejected without building: a memory-mapped ring, which pins 13 MB per node for the same depth, and veth
pairs, which change the device that the programs see.

The daemon of 6d83e71, alternately on two reserved cores, as p99 / floor at the goodput ratio:

| Scenario | Emulator's cores, before | After | Result before | After |
|---|---|---|---|---|
| `bufferbloat` | 0.18-0.20 | 0.17-0.18 | 1.11-1.13 at 0.89-0.90 | 1.10-1.14 at 0.90 |
| `head_of_line`, two runs | 0.24-0.28 | 0.21-0.24 | 1.05-1.07 at 0.88 | 1.05-1.06 at 0.88 |
| `herd` | 0.48-0.51 | 0.37-0.41 | 1.90-2.07 at 0.12-0.21 | 1.79-1.91 at 0.15-0.31 |
| `shared_cpu`, daemons on their own core | 0.49-0.53 | 0.47-0.50 | 1.53-1.65 at 0.38-0.40 | 1.50-1.54 at 0.37-0.46 |
| The same with nothing pinned, two runs | 0.54-0.55 | 0.47-0.48 | 1.59-1.62 at 0.41-0.56 | 1.81-1.82 at 0.38-0.50 |

With CPU to spare the results are unchanged. The last row is worse, and its cause was not isolated; each
preemption used to give the scheduler a chance to run another daemon. We had expected a larger saving. What
remains is 5,000 timed wake-ups a second at about 30 us each, and the receivers' network stack.

### A longer tick

At 500 us the emulator takes 0.09-0.11 cores on `bufferbloat`, with a result of 1.12-1.13 at 0.89-0.90. But
packets then arrive in batches, which saves the daemons 8 to 18% of their CPU time, and doubles the goodput
of `herd` on two cores (0.30 and 0.38, against 0.15 and 0.16). That flatters the product, so one machine
keeps 200 us. Several machines use 500 us, because their network already costs what a real one would not.

### Forwarding in a grid

An office's machine has few packets for each of 210 others. Options:

| Option | Assessment |
|---|---|
| Hold packets longer | About 15% fewer datagrams by calculation, since the shortest paths dominate |
| Place homes with the office that they pull from | Lookups and keepalives still go everywhere, and one machine's stall would look like a queue at that office |
| Dedicated switch machines | About 20 more machines, each near a full core |
| Home machines forward in a grid | Chosen |

Datagrams in and out per second, from a model that drives the real forwarding table with the studio's delays and
synthetic traffic on 250 machines:

| | Busiest office | Mean office | Mean home machine | Its MB/s |
|---|---|---|---|---|
| Direct | 7,440 | 5,770 | 1,360 | 4.4 |
| Sites together, nearby ones on consecutive machines | 5,110 | 5,750 | 1,350 | 4.4 |
| Also the grid | 1,500 | 1,780 | 1,670 | 12.4 |
| Also 58 KB instead of 32 KB | 1,330 | 1,610 | 1,640 | 12.4 |
| Also 6 to 16 ms for transit instead of 8 to 24 (not adopted) | 1,230 | 1,490 | 1,530 | 12.4 |

Reading the code found two more costs. At 250 machines, placement had not kept sites together at all: a site
just exceeded its size limit. And the first machine, which runs the busiest office, answered every machine's
clock requests, another 5,000 datagrams a second. The last machine now does, at a fifth of that rate after
the first 13 s.

One office and 150 homes, as 31 shares on one busy machine's loopback device:

| | Office's emulator, cores | Datagrams that it sent | Result |
|---|---|---|---|
| Before | 0.34 | 34,800 | 1.19 at 0.86 |
| Timestamps, placement and clock | 0.25 | 26,400 | 1.13 at 0.87 |
| Also the grid | 0.23 | 11,300 | 1.10 at 0.87 |
| The longer tick instead | 0.19 | 26,100 | 1.09 and 1.09 at 0.87 |
| Both | 0.19 | 11,400 | 1.31, 1.09 and 1.09 at 0.86-0.87 |

The 1.31 comes from a single second. Killing a home's machine in mid-run failed no request: 1.11 at 0.85, with
2.5 in that second.

### Set-up

Each of a machine's 29 load generators planned the whole studio's workload (4.2 s on two cores), the runner
listed 1.2 million channels (2.9 s under the profiler), and both waited for the clock (1.6 s). Planning once,
listing each channel once and synchronizing meanwhile cut set-up and tear-down from about 10 s to 3 s.

### CPU figures from /proc/stat

A core on which the emulator and the load generators used 0.55 showed as 0.17 busy. The kernel samples at its
tick, a multiple of the emulator's, and so always looked just before the work began. Using idle time instead
of busy time was a wrong guess, as that is sampled too. A tick that is 1 us shorter gives 0.46. On nearly idle
cores the figure is still only about half the processes' own, so "other" is a lower bound.

## Many streams

One office held 75,000 idle streams, 12,000 on TCP and 63,000 through the client library, under a
limit of 20,000 descriptors per process: none failed, and the office's daemon used 42 MB. An earlier
run on cores that were 96% busy left 4,521 of them failed or unfinished.

## Many processes

`measured/rtt_matrix` runs 200 daemons on 12 cores. One run settled at 33% CPU load with a timing
error of 0.95 ms at p99. An earlier one, of an older build, stayed at 100%, dropped 2.3 million
packets in TUN queues and failed 98% of its requests. Its cause was not isolated. Read the CPU load
and the unintended drops before any other figure of a large run.
