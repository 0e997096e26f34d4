# CPU cost and the host's share of latency

## Problem

On `bufferbloat` each daemon used 0.2-0.3 cores for 45 Mbit/s, a third of kcptun's CPU per GB where
the target is a quarter. A 10 KB request took 2-4 ms longer on the emulator than in the simulator.

"Busy" figures come from a 32-core AMD EPYC virtual machine with a load average near 40, "quiet" ones
from an idle machine of the same type. The same binary gave a headline of 1.28 busy and 1.15 quiet:
most of the gap at p99 was the hypervisor stalling virtual cores for up to 10 ms.

## Roofline

From the profile of a busy sender at 2.6 Gbit/s per core, which is 4.4 us per 1,424-byte payload:

| Part | us | Avoidable |
|---|---|---|
| Kernel: copy from TCP, copy to UDP with GSO | 1.35 | No |
| Kernel: waking the peer and the application | 0.48 | On a real network, mostly |
| AES-256-GCM in OpenSSL 3.0 | 0.93 | About 0.15 is parameter lookup by `strcmp` |
| Copy from the send buffer into the packet | 0.45 | Only by encrypting from two sources |
| Framing, scheduling, pacing, link tag | 1.15 | In part; no function is above 2% |

The kernel copies and the cipher alone give 5 Gbit/s per core. A relay has no cipher; its kernel share, 41% at
4.1 Gbit/s, gives 10 Gbit/s. On shaped links the limit is wake-ups instead: the receiver woke
1,650 times a second, and the sender on every tick.

## Where a request's time goes

Medians in us over 144 requests on `bufferbloat`, from system call tracepoints (busy; tracing adds a
little). The floor has 40,000 of propagation and 1,800 of serialization.

| Step | Persistent | New | Whose |
|---|---|---|---|
| Client: wake-up to `send()`, with `connect()` | 56 | 385 | Load generator |
| Home wakes and reads | 150 | 90 | Wake-up |
| Home builds the packet | 55 | 82 | Daemon |
| Network beyond 20 ms, and the office wakes | 603 | 605 | Emulator, wake-up, 200 of serialization |
| Office: packet to `send()`, with `connect()` | 73 | 347 | Daemon |
| Server wakes and replies | 271 | 251 | Wake-up, load generator |
| Office wakes and reads | 172 | 159 | Wake-up |
| Office builds the packets | 38 | 37 | Daemon |
| Network beyond 20 ms, to the first packet | 3,657 | 3,524 | About 2,900 is the bottleneck's queue |
| First to last packet | 1,192 | 1,271 | Serialization |
| Home writes, client wakes | 103 | 103 | 22 is the daemon |

The daemons' own work is 0.2 ms, and 0.5 ms with a new connection. Quiet and without bulk, the median
is 43.0 ms against the simulator's 42.0.

The queue was 0.8 ms deeper than in the simulator. A link takes the spread of its idle delay samples
as the path's jitter and subtracts it from every queue sample, and wake-up noise made that spread
0.7-0.9 ms in each direction.

## Bulk reads

UDP has no low-water mark, and reading one socket on a timer would delay requests by half its period.
A classic BPF program on a `SO_REUSEPORT` group instead steers bulk packets to a second socket, which
a timer reads, while anything else wakes the daemon at once. Both are then read and merged by kernel
timestamp, because a link reports a gap as loss. Asio registers descriptors edge-triggered for their
lifetime, so the bulk socket leaves its epoll set while the timer runs.

`bufferbloat`, quiet, one binary, three runs each (median, and the range for latency):

| Read interval | Home cores | CPU s/GB | p50 ms | p99 ms |
|---|---|---|---|---|
| Every packet | 0.202 | 70.7 | 45.7-46.0 | 48.1-48.8 |
| 2 ms | 0.124 | 55.2 | 45.7-46.1 | 48.2-48.7 |
| 4 ms (chosen) | 0.101 | 50.8 | 46.0-46.5 | 48.2-48.9 |

It costs 0.4 ms at p50 here and 0.8 ms on `detour` (76 to 49 s/GB), and no more at p99 than runs vary.
With the jitter dead band below, the cost here is zero. 6 ms saved another 8% at the home (busy).

## Two changes to the controllers

Both were measured behind a temporary switch, and `docs/cpu.md` was measured without them. Quiet, three
runs each; latencies span both labels.

| Change | p50 ms | p99 ms | Office cores | CPU s/GB |
|---|---|---|---|---|
| Neither | 46.0-46.5 | 48.5-49.2 | 0.153 | 49.3 |
| Dead band: a spread under 1.5 ms is no jitter, and counts fully from 3 ms | 45.3-45.5 | 47.6-48.5 | 0.150 | 48.5 |
| Also: interactive bursts leave in 1 ms batches, not one timer per packet | 45.3-45.4 | 47.7-48.2 | 0.129 | 44.3 |

In the simulator the dead band left `last_mile` unchanged and moved the median headline of 40 random
scenarios from 1.40 to 1.36. Batching moved that of 30 from 1.34 to 1.44 and their worst from 4.0 to
3.5, at one seed each.

## Unshaped rates

Gbit/s per core on the relayed route, busy, two runs each; each row adds to the previous one.

| Change | Sender | Relay | Receiver |
|---|---|---|---|
| Start | 2.21, 2.22 | 4.08, 4.43 | 2.10, 2.42 |
| Bulk socket (one run) | 2.15 | 4.17 | 2.00 |
| `memmove` instead of `std::ranges::copy`, which GCC 12 compiles to a 16-byte loop | 2.62, 2.54 | 4.28, 4.90 | 2.66, 2.49 |
| Unsent data capped at 256 KB instead of 4 MB | 2.60, 2.72 | 5.30, 5.14 | 2.82, 2.59 |
| `MSG_MORE` between output chunks | 2.60, 2.77 | 5.33, 5.15 | 2.77, 2.73 |

Rows one and two ran at another time than the rest, and the last two steps are within the noise.
Tables instead of `exp` and `log` removed 1-2% of the profile and were not timed alone. Quiet, all
together moved the medians from 2.97 / 5.38 / 3.14 to 3.29 / 5.81 / 3.64, with overlapping ranges.

The rate controller is not the limit on loopback: an endpoint runs at 0.93-0.99 cores.

## Wrong guesses, and what was left

- We expected the event loop to matter. Asio's extra `epoll_ctl` and `epoll_wait` calls take 2-3 us
  each, against 50 us and more for a wake-up, so it stayed.
- We expected the cap on unsent data to remove the sender's copy cost. It is still 10%.
- A relay's queues are now intrusive lists over a pool that keeps its recent peak, and a test counts
  its allocations. The gain was within the noise: 6.5-6.6 Gbit/s per core before, 6.2-6.9 after.
- It still copies each packet into and out of its queue. All of `memmove`, the link tag's input
  included, is 3.7% of its profile. Avoiding it means pinning a 64 KB receive buffer for each queued
  packet, and keeping the copy for when those run out, so it was not built.

## One large office

`cpu/large_office` has 38 idle streams per home and 50 requests a second from one more home. One run each:

| Homes | Setup | Result |
|---|---|---|
| 500 | The office on a core of its own, the rest on 11 (busy) | No failure, no socket drop. p99 49.8 ms with 3.7 ms of emulator timing error. Office: 0.45 cores while 900 streams opened per second, then 0.16; 40 MB |
| 500 | Everything on the same 12 cores (two runs) | Collapse: 3,400 and 8,100 failures. The second had 1.1 million socket drops at the office |
| 2,000 | Everything on the same 32 cores (quiet) | Collapse: all idle streams failed, with 2.1 million emulator drops and 1.1 million socket drops |

The first row's profile is flat but for wake-ups, so nothing in the office grows with its streams. Our
reading of the others is that the office gets only an equal share of the cores while the homes start,
and that the homes answer its drops with failovers through each other, which multiply its load. The
2,000-home case needs several machines, where it held: `docs/cpu.md` has the figures. That run still
failed 78 opens during its first 2 s, before an office shed load ([overload.md](overload.md)).

## An office's capacity

With thousands of peers a datagram costs 13-14 us at saturation, so a core handles about 75,000 a
second. The kernel is about half of that, which puts the roofline near 150,000 with these system
calls. The rest is flat: no function of the daemon exceeds 2.4%, and the largest are those that touch a
session or link first, which suggests cache misses. A new session with its link takes seven X25519
operations of 44 us, for a roofline of 3,200 a second; OpenSSL's takes 37 us.

So the number of packets matters more than their cost. Datagrams per second at an office with 6,000
sessions, 1,060 lookups, 530 inputs and 534 slow pulls, simulated:

| | In | Out |
|---|---|---|
| Bulk and its acknowledgments | 6,060 | 7,430 |
| Requests, closes and small replies | 3,170 | 610 |
| Their copies | 6,330 | 770 |
| Replies and repair packets | | 9,040 |
| Other acknowledgments | 2,240 | 2,150 |
| Link reports by themselves | 2,240 | 2,300 |
| Routing messages, probes and the rest | 6,330 | 4,790 |

| Change | Result |
|---|---|
| No copies of a frame that only closes a finished stream | Kept. Two of a lookup's seven inbound packets |
| Admission once per stream, not per interactive packet | Kept; not timed alone |
| Batches of up to four packets for a slow pull on a fast path | 11-16% fewer bulk acknowledgments, 2-3% of all packets. Pulses, the uplink shaper and the circuit's pacer each split the batches. Dropped |
| Link-time optimization | Relay 6.0-7.1 against 6.2-6.9 Gbit/s per core, sender 3.0-3.6 against 2.8-3.2: within the noise, for a longer build. Dropped |
| Huge pages for the heap (`glibc.malloc.hugetlb=1`) | No measurable gain, in one run on a noisy host |

The cost per datagram has therefore not fallen. What is left: a slow pull is acknowledged after almost
every packet, and thinning that needs longer report and health timeouts for slow links. The periodic
walks over all links and `vantage status` each stall the loop for milliseconds.
