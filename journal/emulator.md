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

The error covers delivery only. Time that a packet waits in the TUN queue before it is read is not
measured, though the same stalls cause both.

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

## Many streams

One office held 75,000 idle streams, 12,000 on TCP and 63,000 through the client library, under a
limit of 20,000 descriptors per process: none failed, and the office's daemon used 42 MB. An earlier
run on cores that were 96% busy left 4,521 of them failed or unfinished.

## Many processes

`measured/rtt_matrix` runs 200 daemons on 12 cores. One run settled at 33% CPU load with a timing
error of 0.95 ms at p99. An earlier one, of an older build, stayed at 100%, dropped 2.3 million
packets in TUN queues and failed 98% of its requests. Its cause was not isolated. Read the CPU load
and the unintended drops before any other figure of a large run.
