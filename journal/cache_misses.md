# The cache misses of a large office

## Problem

The busiest office should take two thirds of the CPU time of 0.2.1. It takes about the same: 0.577, 0.599 and 0.626 cores against
0.594, 0.597 and 0.640, alternated. The runs with almost no steal time had 0.577 against 0.594 and 0.597. Half of the time is in the
kernel, so the target would need the core's own time cut by two thirds. We cut it by a ninth. The measured build also had
the pacer's single refill, the cancelled accept timer and the cached secret, which were dropped afterwards, and lacked the relay's prefetch.

Earlier series ([large_office.md](large_office.md), [cpu_per_packet.md](cpu_per_packet.md)) dropped several changes as noise,
because one run of `vantage-office-load` repeats only within 5%, and fails on a loaded machine.

## A replay

A throwaway program recorded the datagrams and turns of the simulated office of `studio/busiest_office`, with real cryptography and
a turn per millisecond. It then replayed them in real time into one `Node`. Two builds share one core, so both meet the same
neighbours, and their ratio repeats within 2 to 3%. A hash of the output shows whether a change alters behaviour. The replay has no
system calls, so its percentages are of the core's time, and count half for the daemon.

| Per second, under Callgrind | |
|---|---|
| Datagrams in; out | 12,600; 23,500 |
| Instructions | 590 million, with slower AES than the CPU's own |
| Misses of a 32 KB instruction cache | 30 million |
| Misses of a 1 MB cache | 3.4 million, of which a quarter copy payload |

Two thirds of the real samples follow a load from the heap, and 60% fall on 716 instructions. A peer's link, neighbour, session and
circuit take 13.5 KB. We estimate 50 serial misses for each packet or turn of a peer that has been silent for a few milliseconds.

## Each change

Means of two to four pairs, unless marked as one.

| Change | Core's time | Decision |
|---|---|---|
| Repair packets encoded in reused memory; no SHA-256 of the requester's name, no record lookup per timer, no metrics for a base round trip; one prefetch for consecutive packets of a link (measured together) | -4.5% | Kept |
| Prefetching only the parts of a circuit that most packets need (one pair) | -3.5% | Kept |
| Prefetching before a turn of bulk; the multiplexer earlier (one pair each) | -0.7%; -0.6% | Kept |
| The two rows above, the shaper's row, and lookups for a whole batch first | -3.5% | The batch was dropped: it needs a second path from the socket |
| The same with loads in place of prefetch instructions | -6.5% | Kept |
| **All that was kept** | **-11%** | The output is identical |
| One refill of the uplink's shaper per instant | +1.7%, -2.5% | Dropped |
| Bulk as packet runs, one refill of the pacer per turn, and no timer for an announced accept | -4% | Dropped: goodput ratio 0.719 for 0.724, p99 1.064 for 1.058, one seed |
| `-O2 -flto` | -6%, +0.4% | Dropped |
| The same with a profile of this very replay | -10% | Dropped: every build would be two builds and a training run |

**Wrong guesses.** The instruction cache misses suggested that code layout would give a quarter; a perfect profile gave a tenth.
And we took a burst of 210 prefetch instructions for 210 loaded lines. Samples still fell on those objects, and plain loads were
faster, so the CPU probably drops prefetches once its miss queue is full.

Protocol 3's additions are small here. In the steady state the latency map, the membership log, health reports and the access log
each stay under 0.5% of the profile. While 6,000 homes connect for the first time, listing the log's outbox takes over 3%.

## Handshakes

A new home costs seven X25519 operations of 35 us, two or three signature checks of 62 us, and about thirty HMACs.

| Change | Per home | Decision |
|---|---|---|
| libgcrypt's HMAC, 0.5 us for 1.1 | -18 us | Kept |
| The ephemeral key from the Edwards base point | +42 us: the conversion takes 56 | Dropped |
| Caching the secret of the two setup keys, which the link and the session share | -36 us | Built, and dropped |

With that cache, `CpuOverloadTest.ExcessIsRefusedQuicklyUntilOverloadEnds` failed for 36 of 48 placebos instead of 4: refusals came
0.3 s late, just after the onset. The cache only shortens one handshake two seconds earlier, so the first refusals seem to
depend on an earlier stall. We did not trace it.

## A relay

A backlogged relay's queue exceeds the cache. Prefetching its next packet and its next free buffer took copying and queueing from
17 and 19% of its profile to 12 and 17%, on a loaded machine.

## What is left

| Part | Share of the daemon | Why it stays |
|---|---|---|
| TCP to the service | 26% | A lookup makes 23 system calls. Connecting, sending and closing run both ends of TCP; the eight `setsockopt` calls are 0.9% |
| `sendmmsg` | 11-15% | A reply takes up to three GSO messages, since its first and its repair packets are longer |
| Timers and the fair queue | 3% | Their nodes are cold. A timing wheel might save half |
| Keepalives of idle sessions, and link queries | About 10%, estimated | Fewer would delay failure detection and route search |

A real gain needs less state per peer, or one allocation for all of it. Neither was tried.
