# The CPU time of a home in a release

## Problem

At full size a home's daemon spent 2.2 CPU s to fetch and serve 20 MB, and 47 homes on four cores were
[the limit of the release](where_the_time_goes.md). The target was a third of that. **It is missed:** the changes on this page,
which concern the cost of each wake-up, packet and piece, gain under a tenth.

## Method

Real daemons on four cores of a 32-core AMD EPYC virtual machine, one of which ran the emulator. Compilers kept the other cores and the shared cache busy, so
one build varied by up to 25% between runs. CPU time is the mean of the homes, from the first `get` to the end of the last.

| Workload | Daemon's loop; other threads; `get`, at b1dd1478 | Wake-ups | Packets in; messages out |
|---|---|---|---|
| *Crowd:* 47 homes of `studio/consumer_release`, 4 offices, 20 MB, 20 s. The cores are saturated, so the [batch grid](bulk_batching.md) is on | 0.86; 0.05; 0.16 s, or 53 s/GB | 7,300 | 21,000; 10,000 |
| 6 homes with uplinks of 60 Mbit/s, 400 MB | 9.5; 0.5; 1.6 s, or 29 s/GB | 77,000 | 330,000; 277,000 |
| 3 homes with uplinks of 150 Mbit/s, 2 GB | 23.7; 1.7; 5.6 s, or 15.5 s/GB | 112,000 | 1,443,000; 988,000 |
| No release: 40 offices, two lookups a second | 0.004 cores | 33 a second | 25; 15 a second |

A message is one datagram or one GSO batch. To compare two builds, every second home of one crowd ran the other build, and a second run swapped them.
Homes differ in how much they serve, so the later pairs were compared by a regression on packets and messages, with a standard error of 1.2%.

## The roofline

For 20 MB in each direction within 16 s, in bursts of 16 packets with one acknowledgment each. System calls have the costs of this test bed, which has
a TUN device, connection tracking and no GRO.

| Part | Count | ms |
|---|---|---|
| AEAD | 29,000 packets at 0.45 us | 13 |
| SHA-256, of what it receives and again of what it serves | 40 MB at 1.6 GB/s | 25 |
| Copies in user space and to the command | Six of 20 MB, at an estimated 5 GB/s | 24 |
| Writing the files to memory, and reading them twice | Measured | 31 |
| `sendmmsg` | 1,800 messages at 15 us, and an estimated 1.5 us for each packet | 50 |
| `recvmmsg` | 16,000 packets at 3.5 us | 55 |
| Wake-ups | 60 a second at 30 us | 30 |
| The start of `get`, and 300 files | Estimated from its profile | 40 |
| Lookups and routing, as without a release | 0.004 cores | 65 |
| **Sum** | | **333** |

That is a third of the crowd's 1.07 s, and leaves nothing for the protocol's own logic, which takes 0.35 s. Only the first six rows grow with the
build: 10 s/GB, against 15.5 for the build of 2 GB.

## Where the time went

Counting the callbacks of one crowd, which had only two cores and took 66 s, showed 17,000 turns on the grid. 5,400 began with the timer that reads the bulk socket on every tick, because the home also sent bulk;
4,800 with a packet on the main socket; and 2,900 with periodic timers of sessions, routing, links and the download.

| Part of the daemon | Share |
|---|---|
| Sending, of which `sendmmsg` | 24%, 13% |
| Handling datagrams | 19% |
| `recvmmsg`; `epoll_wait` | 9%; 8% |
| Stream callbacks, with the pieces' way to the command | 7% |
| Reading, hashing and sampling pieces for compression | 5% |
| Routing | 3% |

## Changes

| Change | By itself | Decision |
|---|---|---|
| Lazy timers; only relays and fast senders read on every tick; an inline comparison of addresses (measured together) | Wake-ups -24%, or -40% on two cores. The daemon's time per packet -8% | Kept |
| With those: no flush of idle fallback sockets, the wall clock every 10 ms, no empty read of the main socket, 128 fewer resident pages per socket, pieces sent to the command without a copy | Both rows together, in a swapped pair: -5 and -7% per packet. So this row is within the noise | Kept: each only removes work |
| `get` keeps 32 staged files open, sends one write per piece, copies no uncompressed piece, and asks for the status less often | `get` -16% in both runs of a pair, and -15% for 400 MB | Kept |
| The fallbacks' peers in hash tables; the early read once per tick of the grid; the backlog for the command keeps its memory | +0.8%, within the noise, although these had 3%, 2% and 4% of a profile. The last matters only while the command lacks CPU time | Kept |
| No early read at all | -5% per packet | Dropped: a timeout could then fire while its acknowledgment has waited 32 ms in the socket |
| On the grid, one `sendmmsg` for the bulk of all links | -1.4% | Dropped: it blurs the timestamps |
| Huge pages for a home's heap | -3% per packet in one run, within the noise | Dropped |

**Lazy timers.** A timer that is armed lazily, coarsely or a second or more ahead runs in the first wake-up after its deadline, and causes one itself only 32 ms later.
That is the grid's read period, so during a download it never does. A slack in proportion to every timer's delay was rejected on paper, since it would delay retransmissions on long paths.
A stalled session's timer stays exact. The simulator has no slack, so real daemons checked the cost, before and after the first two rows:

| Scenario, all daemons on one core unless marked | Before | After |
|---|---|---|
| `shared_cpu`, four seeds side by side | 2.70-3.76 at 0.55-0.60 | 1.93-2.43 at 0.51-0.62 |
| `relay_failure`, seven runs, one of them on three cores: goodput ratio | 0.80-0.86 | 0.70, 0.78, and five of 0.83-0.86 |
| Its headline; its slowest request | 1.14-1.39; 113-400 ms | 1.15-1.26, and one of 2.69; 114-489 ms |

The two low runs had the same seed, which gave 0.84 and 1.21 in a third. Their cause is not known.

**Compression.** The benchmark's builds are random bytes, which hides the largest cost of a real one: a home compresses all that it serves, and on a slow uplink
[its level](transfer_speed.md) rose to 8. `zstd -b` on 30 MB of LLVM's libraries, in blocks of 1 MiB:

| Level | Ratio | CPU s per GB on the wire | Bytes, beside level 8 |
|---|---|---|---|
| 3 | 3.09 | 16 | +8.1% |
| 5 | 3.24 | 38 | +3.0% |
| **6** | 3.31 | 50 | +0.7% |
| 8 | 3.34 | 76 | |

Pieces now stop at level 6. A lower limit would lengthen a release that its uplinks bound by the last column, to save the time of threads that have a low priority.

## Wrong guesses

- **That wake-ups were the cost.** A turn took 110 us, and a quarter fewer turns saved a twentieth. On a saturated core a wake-up itself takes about 30 us.
  The rest is the first pass through cold code and state for each kind of packet and each peer, and it moves with that work into the next turn.
- **That a cache of encoded pieces would save the second hash and compression.** It was not built. On average a home serves each piece once, and a reader picks among
  thousands, so only a cache of the whole build would hit. That would help the 20 MB of the benchmark, and no real build.
- **That pieces wait for the command because it is slow.** The 47 commands shared the runner's scheduling group, and so had one daemon's share of the CPU.
  With a group each, one crowd took 15.4 s instead of 18.5, and its lookups 3.9 floors instead of 2.3. The test bed now gives each its own.

## Result

Three crowds in turn, each command in its own group. Commit 6c8b1a34 also has other changes, such as fewer acknowledgments.

| | CPU s, daemon and `get` | Last home, s | Lookups, p99 / floor |
|---|---|---|---|
| b1dd1478 | 1.09, 1.16, 0.94 | 20.3, 20.6, 17.3 | 3.9, 4.3, 4.8 |
| 6c8b1a34 | 0.98, 0.87, 0.86 | 19.6, 15.9, 16.2 | 2.9, 2.9, 4.2 |
| 2cd39bdc, where [homes serve their readers in turns](packets_of_a_home.md). It ran later, when b1dd1478 took 1.06 s | 0.92, 0.78, 0.85 | 18.7, 14.4, 15.9 | 3.0, 2.3, 2.4 |

The build of 2 GB took 30.6 s at 6c8b1a34 and 31.0 before, with 15% fewer wake-ups, in one run each. There `sendmmsg` is 30% of the daemon, because
each packet is a message of its own: a link uses GSO only if it fills its narrowest hop alone, and a home's readers share that hop.
Turns changed that for the six homes with 400 MB: 7.9 s at 2cd39bdc instead of 11.6, with 57,000 messages and 34,000 wake-ups, in one run. The 2 GB were not repeated.

## What stands in the way

The number of messages, each of which costs about 15 us in `sendmmsg` whatever its size, and more at its receiver. At bdaa5571 a home of the crowd sent 3,500 messages of
bulk with 3.6 packets each, and 5,900 others: 1,700 acknowledgments of bulk, 1,600 other small circuit packets, 1,250 reports and probes of links, 480 with requests and announcements of pieces, and 700 for routing and setup.
Turns leave 6,000 in all, and the roofline has 1,800. Each packet on the main socket also forces a read of the bulk socket, because a link counts reordering as loss, and that splits the bursts.
