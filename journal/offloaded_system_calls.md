# Offloading an office's system calls

## Problem

The busiest office spends about 20 us per packet on one event loop, and refuses streams whenever it loses time. The target was half of that, both for the loop and in total.
**Both are missed.** In total it costs what it did. When it is late or saturated, a second core now takes about a third of the work, and a stall of that core no longer stops the loop.

| Share of the daemon at b1dd1478, which offloaded nothing below 0.8 cores | % |
|---|---|
| TCP to the service: `connect` with its options 8.6, `send` 6.6, `close` and `epoll_ctl` 3.9, `recv` 3.8, `shutdown` 3.0 | 26 |
| `sendmmsg`; `recvmmsg`; sleeping | 13; 3.4; 2.7 |
| The core, with its ciphers and allocations | About 50 |

## Method

`vantage-office-load` ran `studio/busiest_office` with a ramp of 10 s and 10 s of measurement: 35,000 packets a second. The office had two cores, and the simulated homes four.
Compilers kept the rest of the machine busy, and one binary took from 0.51 to 0.72 cores. So two runs shared the same six cores at the same time, and their ratio repeated within 3%.
Builds after the first also have other changes of the same day, such as fewer control packets.

## Design

One `OffloadPool` replaces the sender's threads, the readers and the connecting thread. It also writes, shuts down and closes.

- **The loop takes back** a task that no thread has started after 0.5 ms, and does the work itself while 64 are queued. That balances the two cores, and bounds the queue.
- **A request loses no turn.** The loop finishes a queued connection itself before it sleeps, accepts the stream and offloads the write, so the reply is there at the next tick.
- **A socket has at most one call outstanding**, because the kernel reports an error only once. Its events wait for the completion. A write takes a copy, since the stream may fail meanwhile.
- **A batching loop overtakes** a batch of datagrams that a thread has held for 4 ms. A dozen peers then see a loss, where all 6,000 would have waited.
- A new connection to a service is no longer read before the loop has polled it. That read nearly always failed with `EAGAIN`.

## When to offload

| Rule | Loop, cores | All threads | b1dd1478 at the same time | Decision |
|---|---|---|---|---|
| From 0.4 cores, with a wake-up per task | 0.38 | 0.59 | 0.51, in the next run | Dropped: 2,000 wake-ups a second |
| From 0.4 cores, with one wake-up per turn | 0.39, 0.35, 0.42 | 0.56, 0.52, 0.61 | 0.54, 0.50, 0.57 | Dropped: at full size, an office's total rose from 19 to 22 us per packet, and its loop fell only from 48% to 43% |
| The same, but only after a turn that exceeded its interval | 0.51, 0.55 | 0.62, 0.63 | 0.62, 0.63 | Dropped: an office at 0.47 cores still offloaded in over a tenth of its turns |
| **The same, but only a whole interval late**; always from 0.8 cores | 0.53, 0.58 | 0.57, 0.65 | 0.56, 0.65 | Chosen. The p99 latency ratio was 1.21 and 1.32, against 1.20 and 1.50 |

The second row is the choice for a machine with cheap wake-ups: its loop takes 27% less. Waking the thread and putting it to sleep was 5.4% of the profile here, and more on the full-size machines.

At 2.5 times the requests, or 77,000 packets a second, both builds offload. In turn with b1dd1478, the loop took 0.80, 0.79 and 0.69 cores against 0.96, 0.86 and 0.79, at about the same total.
b1dd1478 refused 289 streams in one run, and the new builds none, though two of their runs had six streams fail as `unreachable` at the homes, which we did not trace. The p99 latency ratio was 1.44, 1.69 and 2.18 against 1.65, 1.41 and 1.19. Two repeats of the last gave 1.28 and 1.19, and we did not find the cause of the 2.18.

## Other changes, each by itself

| Change | Result | Decision |
|---|---|---|
| Bounding the queued tasks, not the outstanding ones | While 12,000 streams ended in 2 s, turns of over 4 ms lasted 0.15 s instead of 0.5; one run each | Kept |
| Waking a further thread only for a backlog | With three threads, 1,200 wake-ups a second instead of 3,300 | Kept |
| Offloading writes of up to 144 KB | Uploads of 200 homes: 2.5 and 2.9 Gbit/s against 1.0 and 2.4, but the lookups' p99 was 178 and 147 ms against 102 and 120. One fast receiver: 2.8 Gbit/s per core against 3.4-4.0 | Only while the loop batches |
| Huge pages for the large tables and the first 32 MB | 84% of the anonymous memory instead of 73%. Huge pages for all of it and for the code saved the loop 1.5-4.6% | Kept, without the code's |
| A populated reserve of 16 MB ahead of the heap | 627 page faults on the loop against 2,823 in one pair of cold starts, and 703 against 760 in another; 7 to 57 MB more | Dropped: not shown |
| A timer comparison without a branch, and a prefetch of the next timer | Timers from 2.0% to 1.8% of the profile | Dropped |

`bench.fast_office` with two cores gave 3.5 and 4.0 Gbit/s against 3.5. A sender in `bench.throughput` gave 2.9 per core against 2.8-3.0.

## Wrong guesses

- That the kernel evicts the core's code, so that two threads would cost less than one. They cost 4-7% more.
- That the size of the peers' state is what misses the cache. With 400 homes and the same request rate, a packet took as much user time.
- That 0.4.0 takes 6-8% more CPU time than 0.3.0 in `bufferbloat`. On the same cores at the same time, six pairs differed by -4.6% to +1.2%, with as many packets and wake-ups.
  On different cores of this machine, one pair differed by 18% the other way. The segment size of 1,040 bytes applies only to links over TCP.

## What stands in the way

| Part | Measurement |
|---|---|
| The core | Three quarters of a saturated loop, at over 8 us per packet. Its 100 hottest instructions have 31% of its samples. The largest items, as shares of the loop: loading a peer's state 5.5%, timers 2.6%, the fair queue 1.4% |
| The kernel | Half of the total. A turn sends 12.5 messages to 10.4 peers, so merging a reply's messages would save a sixth of `sendmmsg`. Socket options are 1.2%, and an outgoing socket inherits none |
| Reads | `recv` is 7% of a saturated loop, and `recvmmsg` 5%. A slow pull reads too little for a detached buffer |
| Idle streams | 12,000 that opened in 2 s and ended in 2 s took the loop 0.43 cores with offloading, and 0.60 without. Each costs about 14 packets |
| A first start | While 6,000 homes join, saving the membership log and listing its outbox block the loop for up to 25 ms every 0.3 s |
| First touches of memory | In a full-size cold start, clearing new pages was a large part of an office's profile. Its heap grows by 230 MB, of which up to 80 MB are the read-ahead of 64 pulls |

Sending a request in the same task as its connection would take another tenth off the loop at normal load, and add no capacity. It was not built: the node could refuse a stream that its server had already seen.
