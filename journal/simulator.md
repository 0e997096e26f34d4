# The network model and the simulator

## FIFOs without packets

`rate_drop` depends on packets that are already queued draining at the new rate. Fixing a packet's departure from the rate at
its arrival gets this wrong; a real queue gets it right but costs an event per packet per queue, and does not split across
machines. The model keeps each link's rate as a curve known in advance (events and traces), and a FIFO as one position on
that curve's integral. A departure is the inverse of the integral, a token bucket is permission to start one burst earlier,
and an outage is a flat segment. A packet costs two heap operations, or three with a core bottleneck. The cost: a rate change
whose target is chosen at run time, or in the core, misses packets already queued.

## Which requests lost a packet

P4 needs this, and packets are encrypted. Two options were rejected without building them: counting any drop on the path
during the request, which at 1% loss beside bulk marks nearly every request; and polling each open stream at every send.
The stream layer instead reports each frame that it writes, and the first eight bytes of ciphertext identify the packet on
later hops. Check: across a relay with 2% loss on one hop, the marked share is within the test's 17% +- 4% for nine packets.

## The fair total

Max-min fairness over all routes is a sequence of linear programs, with 6,000 commodities at full scale. Progressive filling
that prefers fewer relays gives the hand-computed totals (120 Mbit/s for the detour topology), but it is a lower bound where
streams compete for different relays, which flatters the goodput ratio there. No LP was built to measure that gap.

Subtracting all interactive payload from the total, as the definition reads, would also charge bulk for lookups on links
that bulk does not use. The payload is reserved on its own route instead, which is the same on a single bottleneck.

## Speed

A 40 s run takes 1.1 s for `bufferbloat`, 5.9 s for `long_haul` and 47 s for `herd`. In `herd`, the test bed's own code is 14%
of the profile and OpenSSL 14%; the rest is spread thinly over the core. So a null cipher, the obvious shortcut, would gain
little and was not built.

600 homes (`studio/few_pull --scale 0.1`) took 352 s on one thread, which puts full scale at an hour or more. The model
already split into a sender and a receiver half for the emulator, and sites are at least 10 ms apart one way, so shards of
sites can advance in lockstep by that much. Every link and node has its own generator, and a test confirms that three shards
report the same figures as one thread. Barriers make it sensitive to other load: beside 40 runnable processes on 20 cores,
14 threads got 5 to 7 cores. The estimate of an hour was too low: with the first route search, whose enumeration was about
7 times dearer than its successor's, `studio/all_pull` was stopped unfinished after 2.3 CPU-hours, at 29 GB and growing.

### Reaching full scale

The guess above about a null cipher was right for its size (16% of the profile at 600 homes) but missed the rest: the profile
is flat because nearly every function starts with a cache miss. CPU-seconds of `all_pull --scale 0.1` on a shared machine,
where repeats differ by up to half:

| Change | Effect |
|---|---|
| Checksums for the cryptography, and eight shards per thread (measured together) | 172 to 85. Each office is a shard of its own, so its state stays in the cache for a 10 ms step |
| Transparent huge pages for the heap (`glibc.malloc.hugetlb=1` with `top_pad`) | 131 to 105, side by side. Without `top_pad` a thread's arena gets none. Left to the environment |
| Hash tables for records, flat maps for measurements | `FindRecord` went from 14% of a starting mesh's profile to 1.3% |
| An array heap for timers | Arming and expiry went from 15% of the full-scale profile to 5% |

The checksum is CRC-64, so that a wrong key or a flipped bit still fails and one binary serves every scenario. Payloads were
already a table lookup, and records already shared within a shard. Full scale now takes about 2,500 CPU-seconds and 14 GB,
or 30 us per packet. The largest item left is route enumeration at the homes, 10%.

## CPU model

Real offices collapsed where the simulator showed nothing. A process is now busy for a fixed time per datagram and per X25519
operation, and reads and polls in separate turns as the daemon does. Charging the whole turn after it was rejected, because
replies would leave before their requests had been paid for. The first full-scale run reproduced a saturated office that never
recovered, and a later one the starved interactive priority seen on real daemons. The model charges nothing for timers, streams or
local sockets, so it understates an office: 0.43 of a core where real ones used 0.75 to 0.9.

## Wake-up latency

Virtual time wakes a process exactly when it asks, which hides any dependence on punctual timers. `--wakeup-us` found one
in the first working pacer:

| Mean lateness | `bufferbloat` | `head_of_line` |
|---|---|---|
| 0 | 1.11 at 0.90 | 1.04 at 0.89 |
| 200 us | 1.13 at 0.90 | 1.05 at 0.89 |
| 1 ms | 1.27 at 0.82 | 1.12 at 0.30 |

## A wrong test

The first cold-start test kept two nodes strangers by dropping their packets until the request. It measured two round trips,
the length of the way through the office, since the direct path had been dead until that moment. The test now disables
relaying, so that the nodes have no reason to meet, and asserts that they did not.

## Builds of the published runs

| Runs in [scale.md](scale.md#simulated-results) | Build |
|---|---|
| Few pull, all pull and silent streams | 9a76098 |
| The mass failure with seed 2, and the busiest office's restart | 9650c9b |
| Degraded, and the mass failure with seed 1 | 5c5eb0e |
| The lone office's restart | 219e031 |
| Idle cost without streams | bda52c1 |
| Ten times the studio, and its tenth | 14222c7 |

Earlier full-scale runs, all with `--cpu-us 10`:

| Build | Scenario | Headline, goodput ratio | Notes |
|---|---|---|---|
| 6962e3a | `all_pull` | 429, 0.79 | Every office's FIFO full, and the busiest office's CPU saturated from 27 s on |
| c3ec9b2 | `all_pull` | 1.09, 0.872 | Lowest share 0.39. See [shared_uplink.md](shared_uplink.md) |
| 114f3bc | `mass_failure` | 2.51, 0.81 | Slowest request 7.4 s, bulk stall 7.6 s, lowest share 0.03 |
| 219e031 | `mass_failure` | 1.95, 0.846 | 16 requests over 3 s, the slowest 5.3 s, from one degraded city per event; bulk stall 2.6 s |
| bfe7bcb | `mass_failure` | 1.99, 0.844 | 15 requests of 3-4.4 s. See [mass_failure.md](mass_failure.md) |
| 219e031 | `degraded` | 1.32, 0.86 | Lowest share 0.35 |
| 413e9e7 | `degraded` | 1.30, 0.862 | Lowest share 0.46 |
| 85f7f39 | `few_pull` | 1.07, 0.880 | Lowest share 0.51 |
