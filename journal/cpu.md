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
  packet, and keeping the copy for when those run out. We timed the best case in a loop of
  `sendmsg()` and `recv()` with GSO, three rounds each: two `iovec`s per packet instead of the two
  copies take 1,353 ns against 1,360 in batches of 4, and 248 against 274 in batches of 40. That is at
  most 1.4% of a relay's 1,950 ns per packet, so it was not built.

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

## A local model of the busiest office

At full scale the busiest offices refused 400 to 2,300 streams at the start of every run, and each
attempt cost 5 to 20 core-hours. So we linked the simulator, with real cryptography, to a TUN device:
three threads run the 6,000 homes of `studio/busiest_office` in real time, a fourth runs the office's
access link, and the office is a real daemon with a TCP server. A run takes 40 s, with a ramp of 12 s
and two idle streams per home. It reproduced the cluster: 41,000 datagrams a second at 21 us, and
refusals from 0.8 s on. The program is not in the repository. Its homes do not relay, and have their
links before the load starts. Its goodput ratios count 2 s after the pulls have stopped.

| Share of the loop at the start | % |
|---|---|
| The core, `malloc` and `memmove`; no function above 2.3% | 50 |
| The ciphers | 7 |
| TCP to the service: `connect` 7, `recv` 4, `send` 3, `shutdown` 2 | 17 |
| `sendmmsg` 8, `recvmmsg` 3 | 11 |
| `epoll_wait`, `timerfd_settime`, `epoll_ctl`, `close` and interrupts | 15 |

With hot caches a sender needs 2.5 us of user time per packet, against 12 us here. With every system
call on other threads and no cache miss, that is the roofline: 400,000 datagrams a second.

### What caused the refusals

| Cause | Evidence | Change |
|---|---|---|
| The descriptor table | In a process with two threads, `socket()` waits for an RCU grace period whenever the table doubles. A test program blocked for 13-36 ms at each of 256, 512, ..., 16,384 descriptors, and 20 ms of input delay is the threshold for refusals. No CPU profile shows this | Allocated before the first thread starts |
| Handshakes | 900 sessions a second with their links take 40% of the loop | Bursts run on up to three threads |

The two were measured only together with the other changes below.

A handshake that runs in the background holds its packets. The thread computes only what does not
depend on the node's state. The setup key, revocation, expiry and the table of accepted setups are
checked on the loop afterwards, so the result is that of a packet that arrived later, and P3 needs no
new argument. The first 50 a second run at once, which keeps two wake-ups out of a cold request.

The budget was one rate for all handshakes. Raising it would have let a flood take three cores, so an
attempt still costs a whole unit and a success gets nine tenths back. Caching the static-static
secret (one operation of seven) and OpenSSL's X25519 (37 us for 44) were not built: they would only
relieve the threads.

A restart under load showed two more limits. Signed rejections were charged like signature checks,
four times their cost, and 13,874 handshakes were refused; now none is. And the thread that connects
to services made a burst of 5,000 held streams exceed the limit of pending connections, so beyond 256
the loop connects too. That lone office still refused 1,600 requests for its uplink when it released
3 s of held streams.

### Results

Alternated on an idle machine, three runs each (nine of the old build at load 2). The new build also
has a tenth fewer datagrams for the same load, from changes to the protocol.

| Load | Build | Failed | Headline | Datagrams per second | Loop, us per datagram |
|---|---|---|---|---|---|
| 1, with two status calls a second | Old | 653-1,448 | 1.35-1.42 | 44,000 | 19.7-20.6 |
| | New | 0 | 1.08-1.10 | 41,000 | 18.5-20.2 |
| 1, ramp of 4 s | Old | 8,979-10,087 | 1.49-2.15 | 42,000-47,000 | 18.7-20.3 |
| | New | 0 | 1.09-1.12 | 44,000 | 17.7-18.2 |
| 2 | Old | 503-1,724 | 1.28 to infinite | 77,000-84,000 | 11.9-13.0 |
| | New | 0 | 1.12-1.15 | 74,000 | 12.9-13.0 |
| 3 | Old | 1,801-11,057 | 2.96 to infinite, at a goodput ratio of 0.18-0.42 | 83,000-98,000 | 10.2-12.0 |
| | New | 0 | 1.40-4.01, at 0.57-0.68 | 104,000-108,000 | 9.2-9.6 |

We aimed to halve the time per datagram and gained about a tenth. The wrong guess was that 20 us at
90% load meant a limit near 50,000 a second. A loop that has time to spare spends it on short turns
and wake-ups, and the old one also got down to 10-12 us once it was saturated. What it lacked was
freedom from stalls. The bottleneck is now the core's own time, 68% of the loop at load 1.6, spread
over hundreds of functions; TCP calls are 17%, `recvmmsg` 6% and waking the other threads 5%.

| Change, by itself | Result |
|---|---|
| `sendmmsg` on a thread while the loop is busy | Kept. At load 1.6 the headline is 1.12-1.15, against 1.42-1.74 with a call per peer on the loop. It costs 0.25 cores more in all |
| `connect` on a thread | Kept. Takes 7% of the profile off the loop; not timed alone |
| Prefetching a packet's link and circuit, a second heap for distant timers, plain epoll | Kept. Together 10% fewer samples in the core, in one pair of runs on a busy machine |
| Timers of a busy loop rounded up to 200 us | Kept. `timerfd_settime` was 4.5% of the profile at load 1; not timed alone |
| The status report in steps | Kept. With two calls a second the old headline was 1.35-1.42, against 1.09-1.10 in an earlier series without; the new one is the same in both |
| More prefetching (timers, streams, the send path), small vectors, a hash map of peers | 12.8-13.0 us against 12.9-13.0. Dropped |
| Link-time optimization on top of that | 12.5-12.9 us. Dropped again |
| Huge pages for the heap | 14% fewer samples in the core, but the first touch of a page blocks for 7 ms when the hypervisor has to back it. Dropped |
| At least 300 or 600 us between the turns of a busy loop | 14.5-14.9 and 13.9-14.2 us against 15.8-17.5, for 0.5 to 1 ms more per request and no more capacity. Dropped |

## Many daemons on few cores

`herd` gave 2 to 13 on four to eight cores, and we blamed the homes' wake-ups: 300 a second at 90 us.
But six cores were 40% idle, and the office had waited 6.5 s in the run queue for 3.9 s of CPU. The
emulator's real-time thread wakes and preempts the daemons that send, and they stayed queued on its
core. Their packets then left after their timestamps, which receivers took for a queue.

| Cores | Emulator unpinned | On a core of its own |
|---|---|---|
| 4 | 4.2-13.4 at 0.43-0.50 | 1.8-2.8 at 0.68-0.83 |
| 6 | 3.0-13.6 at 0.45-0.57 | 1.22 at 0.88, in all three runs |

These are runs of 26 s on an idle machine. One full run on six cores of a busy one gave 1.62 at 0.80.
`nice -20` in place of the real-time priority raised the timing error to 11 ms.

A loop that is not busy now also sends each peer's burst at once and reads the clock again, so a
preemption falls between bursts. On four cores that alone moved the headline from 2.3-3.1 to 1.8-2.8,
and on eight unpinned ones the goodput ratio from 0.57-0.74 to 0.69-0.72, which is weak evidence.
`bufferbloat` is unchanged at 1.11.

A home's cost hardly changed: 0.022 to 0.032 cores here, in the old build and the new. Of all daemons' time, half
is user code, and no system call exceeds a sixth. Fewer wake-ups need fewer
acknowledgments and reports.
