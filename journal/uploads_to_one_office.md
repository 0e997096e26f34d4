# Uploads to one office, and what else an office spends

**Problem.** 200 homes that uploaded to one office reached 0.53 Gbit/s, where pulls reach 8.9. [An earlier trial](data_plane.md#uploads) of long turns gained nothing.

## Uploads

A trace of each home's pacer and of the office's throttle showed why. Figures are single runs of `cpu/fast_office_uploads`, with two cores for the office and its server and
four for the homes, on a machine with a load of 50 to 170. Runs of one build differ by a factor of two or more, so the traces are better evidence than the steps.

| Finding | Change, cumulative | Gbit/s | Homes' cores |
|---|---|---|---|
| | Before | 0.27, 0.44 | 3.3-3.5 |
| Each packet travelled alone | Long turns towards a peer that announces lateness | 0.26, 0.36 | 3.1-3.4 |
| Links took the CPU's limit for a token bucket of 4 Mbit/s, so a turn was one packet. Half of the packets were paced probes. Each of 200 senders was granted a sixteenth of the limit | The bucket does not bound such a turn; the link's rate may lead the limit twofold; equal minimum shares | 0.69, 0.64 | 2.6 |
| A turn costs two wake-ups, 6,000 times a second. Each sender was offered all spare rate | Turns of 128 ms instead of 32; the spare rate is divided | 0.82 | 2.0 |
| On the batch grid, a probe could send only one packet per tick, and found no room above 3 Mbit/s | Its credit covers the tick | 1.03, 1.09; 0.17 with 1.9 cores of steal | 1.3 |
| Writes to the service were 49% of the profile: one per 16 KB, each with a wake-up and one of BBR's pacing timers | One write per turn; Reno on loopback | 2.14; 1.04 with 1.4 cores of steal | 2.0 |

Trains pass a shaper at its line rate, so the capacities of both access links bound the turn too. Simulated `shaper` at 250 us per datagram had 1.52-1.91 at 0.86-0.89,
against 1.49-2.11 at 0.84-0.88 (six seeds).

**What stands in the way.** The office stops at 0.6 to 0.8 cores, because at a round trip near zero `BulkThrottle` aims at a wait of 1.05 ms, and the loop's own batch interval
takes half of that. One stall of the host cut the limit to an eighth. The lookups' p99 stayed at 70 to 175 ms. It follows the peaks of the
rate, with no drop at the socket. We suspect the moments at which the limit is lifted and all senders probe, and did not trace it. Receiving still uses one core.

## The busiest office

A profile with call stacks, of 18,700 samples at 0.57 cores. The virtual machine has no instruction counter.

| Part | Share | Work that could be avoided |
|---|---|---|
| TCP to the service: `send` 5.6, `connect` 5.0, `recv` 3.6, `epoll_ctl` 2.6, `shutdown` 2.5, `close` 1.6, `socket` 1.5, options 1.2 | 24% | About 1.5%: one `epoll_ctl`, one empty `recv` and one `getpeername` per lookup. Not built |
| Handling datagrams | 20% | Copies of requests are 30% of them, but end before decryption |
| Scheduling and building packets, without `sendmmsg` | About 16% | |
| `sendmmsg` | 14% | Two of a reply's three messages, 1.4% by estimate. Not built |
| `recvmmsg`; timers; sleeping | 4%; 4%; 2% | |

No function exceeds 3.5%. A count by content found only one kind of packet without a purpose: a batching office sent 900 to 1,200 link reports a second alone, because the grid's
feedback time had passed while a request waited. They now wait for the answer at a node with hundreds of links. We did not time that change. At every node it
raised the longest stall of `ContinuousFaultsTest` to 2.6 s, so other nodes keep the old rule.

A lookup is otherwise four datagrams in, and its reply and one acknowledgment out. So the target of two thirds is out of reach without fewer copies, fewer repair packets, or
connections to the service that are reused, and each of those changes what a user gets.
