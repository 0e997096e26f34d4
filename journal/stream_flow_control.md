# Stream flow control and memory

## Problem

Four needs conflict. A 32 KB message must leave with no credit round trip, on 75,000 streams. One
pull must fill 200 Mbit/s at 250 ms and 3% loss, where a lost byte holds the window for several
round trips. A thousand slow pulls must buffer little. Stalled readers must not slow anyone else.

All figures are from two stream hosts on the channel model of `src/stream/test_stream_pair.h`, which
has a fixed rate and no congestion control, in virtual time, one seed.

## Count memory, not credit

The starting design reserves initial credit from a per-session pool. I rejected two forms of
reservation by arithmetic and did not build them:

| Option | Why not |
|---|---|
| Initial credit from a session pool | 500 first flights of 32 KB need 16 MB per session, or a round trip. For 2,000 sessions that is 32 GB, so the pool would be overcommitted too, and it adds a window that one stream can exhaust for all |
| Reserve only growth beyond the initial window | Credit cannot be taken back. A keep-alive connection that finished a fast pull holds up to 50 MB of reservation and no data; nine of them use up the budget |
| **Count allocated chunks** | Chosen. Windows shrink as memory fills, and streams are reset if granted credit is all used at once |

Wrong guess: I first let windows grow up to the peer's quota and reset a stream only after 2 s of
stall. With 33 readers a second stalling on a budget of about 30 MB, a new stream was refused before
enough of them had been reset. Now the peer's quota has a reserve like the node's, and 0.5 s counts
as a stall once the bulk budget is gone. The same test admits all 300 streams, and the active pull
keeps more than 96% of the channel.

## Window size

The window is a gain times the bytes that arrived in the last round trip. Arrivals, unlike reads,
go on while a gap blocks the reader. One pull at 200 Mbit/s, 250 ms and 3% loss:

| Gain | Share of the channel in round trips 1 to 7 | Next 30 s | Peak send / receive buffer |
|---|---|---|---|
| 2 | 0.01 0.01 0.02 0.05 0.06 0.08 0.12 | 0.510 | 19 / 16 MB |
| 4 | 0.01 0.03 0.08 0.21 0.42 0.49 1.00 | 0.937 | 24 / 20 MB |
| 5 | 0.01 0.04 0.15 0.46 0.46 1.00 1.00 | 1.000 | 27 / 20 MB |
| **8** | 0.01 0.07 0.44 0.44 1.00 1.00 1.00 | 1.000 | 27 / 20 MB |

Loss, not the window, sets the memory in use, so 8 costs nothing over 5 while the reader keeps up.

A reader limited to 1 MB/s, on 200 Mbit/s and 100 ms:

| Window | Share of the reader's rate | Peak buffer |
|---|---|---|
| max(8 x arrivals, 2 x reads) | 0.99 | 19.3 MB |
| 8 x (arrivals - unread) | 0.85 | 0.36 MB |
| **max(8 x (arrivals - unread), 2 x reads)** | 0.99 | 0.25 MB |

I wrote the second first. Arrivals stop while the reader works through a backlog, so the window had
collapsed to 64 KB by the time that the reader needed more.

## Send buffer

Unsent data is limited to 30 ms at the stream's recent rate. With 1,000 pulls on 200 Mbit/s, a floor
of 16 KB holds 33 MB. A floor of 256 KB holds 82 MB, where the limit of 16 KB beyond the credit
stops it.

## On the whole core

In the simulator I counted the times that a bulk stream sent its last permitted byte:

| Scenario, seed 1 | Bulk packets | Out of credit | Writer too late | Peak buffers of a sender |
|---|---|---|---|---|
| `long_haul` | 605,186 | 0 | 0 | 24 MB |
| `long_haul` with 1,000 pulls | 602,512 | 0 | 0 | 66 MB |
| `bufferbloat` (4 pulls) | 140,934 | 4 | 0 | 0.7 MB |
| `churn` (5 transfers) | 279,851 | 4 | 0 | 6.4 MB |
| `relay_failure` (6 pulls) | 564,125 | 31 | 6 | 22 MB |

On short paths a pull runs out of its first 64 KB of credit once, so a reply above 64 KB takes at
least two round trips. A larger initial window would avoid that, and every stalled reader would hold
that much more. I suspected that the window, which uses the interactive route's RTT, held back bulk
on longer routes. It does not: over four seeds each of `detour` and `relay_failure`, the mean
goodput ratio was 0.80 with a gain of 8 and 0.78 with 32, well within the spread between seeds.

## Cost

Write, frame, reassemble, consume and acknowledge take about 550 ns per 1,400-byte packet for both
sides together, on a busy machine. Allocations were 0.19 per packet, because a reader that keeps up
freed its chunk index after every batch; keeping one spare index per node made it 0.003.

An idle stream is 392 bytes, and 455 with the allocator's header and its two table entries.
