# An office on 10 Gbit/s

## Problem

With 200 homes pulling, one event loop carried 1.2 to 2.3 Gbit/s, depending on the machine. TCP carries 9.5.
The target was 8 Gbit/s on eight cores. `bench.fast_office` reproduces it ([docs/cpu.md](../docs/internals/cpu.md#a-fast-office)).

At 2.2 Gbit/s the loop spent 5.1 us per packet, and 8 Gbit/s allows 1.4.

| Work per packet | us | Can leave the loop |
|---|---|---|
| Reading the server's socket, which on loopback runs the server's half of TCP | 1.3 | Yes |
| Copying and encrypting | 0.85 | Yes |
| `sendmmsg` and veth, already on one thread | 2.7 | It had |
| The core: pacing, scheduling, streams, headers, feedback. No function had 2% | 2.7 | No |

**Roofline.** The first three rows are 3.4 cores at 8 Gbit/s, so eight cores suffice. But moving all of them
leaves the core's 2.7 us, which is 4.2 Gbit/s. Threads alone could not reach the target; the core had to do less per
packet. What it cannot avoid is two records and one delay sample per packet, about 0.5 us, or 20 Gbit/s.

## Sharding by peer, or a pipeline

Sharding was measured as its upper bound: four independent daemons of the old code with 50 homes each, on the same
eight cores. They carried 6.6 Gbit/s with 5.8 cores, at a lookup p99 of 11 ms (one run, with 3 cores of steal). A real
one would also have to share the uplink's shaper, the downlink's allocator, the directory, the memory budget and every
relayed circuit, whose two neighbours fall into different shards. It was not built. The pipeline needs about 4.2
cores for 7 to 8 Gbit/s, and leaves the core single-threaded and deterministic.

## The pipeline

| Part | Rule |
|---|---|
| Long turns | From 670 Mbit/s a link's turn may take 125 us of the uplink, up to 88 packets. It holds at most 32 ms of the link's rate, and queues at most 1 ms at its narrowest hop |
| Runs | After a turn's first packet, the rest are one `PacketRun`. Pacer, scheduler and stream are updated once. The run holds the key, the first numbers and references to the stream's chunks |
| Sending threads | They write a run's headers, copy, encrypt, tag and send. A batch leaves after the earlier ones with a common destination |
| Reading threads | They fill chunks that the stream then takes over. Every event of the bridge first finishes a pending read, because the kernel reports a reset only once |

A packet's bytes are a function of its run and index, so no schedule of threads can repeat a nonce with another
plaintext. The core decides order and pacing before any thread sees a packet. A request's packet waits behind at most
the queued batches, which are under a millisecond of work. A chunk that a run refers to is never reused, or a peer that
acknowledged a packet early could be sent another stream's data.

## Steps

Gbit/s of payload, one run each, on virtual machines whose speed differs by up to a factor of 1.8.

| Cumulative | Old code on that machine | Gbit/s |
|---|---|---|
| Turns of 8 ms of the link's rate, reading threads, each packet encrypted by a thread | | 2.2, 3.05 |
| Turns of 32 ms; no sleep while packets are due; runs that were never taken | | 3.5 |
| Runs, and no probes from a link that waits for the node | | 5.0, 5.3 |
| Turns of 88 packets instead of 32; readers wake each other | 1.2 | 4.0, 4.1 |
| The threads write whole runs | 1.6-2.3 | 4.6, 4.8, 7.1, 7.9 |

The spread of the fifth step is unexplained. In a slow run the loop was only 72% busy and spent a sixth of that in `futex`, so
the sending threads no longer wait for each other, and their queue holds 32 batches instead of 16. That last step was timed only
on a loaded machine, with four cores for the office and four for all homes: 7.2, 6.8 and 1.6, against 3.8, 6.8 and 2.4 without it
and 1.1 to 1.4 for the old code. That shows no gain beyond the noise. The fast runs there filled the homes' cores, and had a lookup
p99 of 125 to 139 ms.

| Removed alone | From the third step (5.0-5.3) | From the fifth (4.6-7.9) |
|---|---|---|
| Runs | 3.7 | 2.6, which also leaves encryption on the loop |
| Reading threads | 3.55 | 4.0 |
| Encryption on threads | 3.5 | |
| All sending threads but one | 3.7 | 4.8 |
| The rule for probes | | 3.8 |

With one core for the daemon and its server, the old code carried 1.4 Gbit/s and the new 2.0; with two, 1.9 and 3.3. On one core
both refuse some of the 200 pulls that start at one instant: 1 and 9 in those runs.

ThreadSanitizer reported nothing for the tests of `io` and `gateway`, or for a daemon at 0.5 Gbit/s with long turns and threads forced
on. The tests catch a batch that overtakes, a reused chunk, and (in 6 of 30 runs) a socket write beside a pending read.

## What it costs

Simulated, 30 ms and 0.5% loss, two seeds: p99 / floor at the goodput ratio. Nothing changes below 670 Mbit/s.

| Office; homes | Before | After |
|---|---|---|
| 2.5 Gbit/s; 50 of 200 Mbit/s | 1.14-1.15 at 0.935 | 1.09-1.10 at 0.930 |
| 5 Gbit/s; 200 of 50 Mbit/s | 1.10-1.11 at 0.936 | 1.13-1.14 at 0.935 |
| 3 Gbit/s; 100 of 1 Gbit/s | 1.07 at 0.925 | 1.13-1.16 at 0.915 |

A fast office also keeps up to 128 ms of each pull unsent instead of 5, at most 256 KB: about 40 MB for 200 pulls.

## Wrong guesses

- **Turns of 8 ms of the link's rate** limited themselves: a slow office has slow links, so short turns.
- **The loop's batch interval was a hard limit.** With 200 peers it woke once per millisecond and sent at most 192
  packets, which is 2.2 Gbit/s. Nobody had noticed, because those packets took a millisecond anyway.
- **Links never left startup.** One that waits for the CPU does not use its rate, so it keeps probing, and most
  bytes were paced probes. They cannot form runs.
- **A job per packet** (key, nonce, data reference) cost a quarter of the loop. Trivial functions took 80 ns each,
  presumably in stores to cache lines that a sending thread had just read. Prefetching them did not show a gain.

## What is left

- Only an endpoint's sending is spread. Opening, `recvmmsg`, writes to applications and relaying stay on the loop, and so
  do the writes of the client library and of transfers. So does everything at a home, whose sinks inspect each datagram.
- `studio/busiest_office` is unchanged: at 200 Mbit/s nothing here applies. Its profile is still flat, with half of the time in
  the kernel. The `setsockopt` calls of a lookup are 0.9% of it, so fewer system calls cannot give the third that was asked for.
- **A cold start** of that office, simulated, refuses nothing at 10 us per datagram, and 3,300 streams at 20 us, where the
  loop is full for 7 s. A real office takes about 15. Holding those streams instead would break the promise of a prompt refusal.
- **A restart** in `studio/restart` ends 25,063 streams with `peer_restarted` and 135 with `outcome_unknown`, about the number
  that were open. No implementation can keep them: their connections to the service ended with the process, and a request that
  may have arrived must not be repeated.
- The uplink still idles while the loop stalls. Threads could send paced bulk ahead, but a link's packets are numbered in
  order, so a reply would then wait behind that bulk or be reported as reordered.

## Uploads

`cpu/fast_office_uploads` reverses the direction: 0.53 Gbit/s with 1.2 cores and a lookup p99 of 115 ms, on the idle machine on
which pulls reached 8.9 Gbit/s (one run each). On a loaded machine 0.2.1 and this version were equal, at 0.44 and 0.39.

Threads would not close that gap. Each home sends 2.6 Mbit/s, so its packets arrive one by one, and the office spends about 20 us on
each: in a profile, 22% on writes to the service and 15% on sending acknowledgments. As with pulls, the turns must get longer first.

We let a home take long turns towards a shared peer, by the path's bandwidth. On four loaded cores it carried 0.28 and 0.26 Gbit/s
against 0.41 and 0.46, with twice the steal time in both pairs. That decides nothing, and it was not kept. Sharding by peer is still
not built.
