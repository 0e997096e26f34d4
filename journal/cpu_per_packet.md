# CPU time per packet and per wake-up

## Problem

The busiest office took 0.54 of the CPU time of 0.1.0, against a target of 0.4
([large_office.md](large_office.md)). `head_of_line` took 31 CPU s/GB, against 20. Both targets are still
missed. These ran at the same time on one idle 32-core machine, three times; that makes every figure
about a tenth higher than alone.

| | 0.1.0 | Before | After |
|---|---|---|---|
| Busiest office, cores | 1.09, 1.05, 1.11 | 0.64, 0.60, 0.68 | 0.58, 0.57, 0.61 |
| Relative to 0.1.0 | 1 | 0.57-0.61 | 0.53-0.55 |
| Its p99 latency ratio | 1.09-1.11 | 1.12-1.14 | 1.12-1.13 |
| `head_of_line`, CPU s/GB | 27.2, 28.6, 29.0 | 29.7, 31.5, 31.5 | 24.8, 25.8, 27.6 |
| Its p99 latency ratio | 1.06 | 1.05 | 1.05 |

"After" includes unrelated changes, such as one more repair packet per reply in `head_of_line`.

## A fast link

In `head_of_line` the office woke 1,870 times a second and the home 1,220. `sendmmsg` was a third of the
office's time, and writes to the application a quarter of the home's. Thirteen variants ran at once,
three times. Each row but the first includes GSO.

| Variant | CPU s/GB | p99 latency ratio | Decision |
|---|---|---|---|
| No GSO | 30.8-32.3 | 1.05 | |
| GSO for bulk | 29.3-31.1 | 1.05 | Kept |
| Only the end of a reply wakes the receiver | 27.1-28.7 | 1.05 | Kept |
| A reply leaves in batches as large as those of bulk | 27.9-29.2 | 1.05 | Kept on fast, long paths |
| Bulk every 2 ms | 27.5-28.8 | 1.06 | Kept where the buffer has proved deep |
| The three above together | 22.2-23.2 | 1.06 | |
| The same with bulk every 4 ms | 21.5-22.9 | 1.08 | Dropped |
| The large TCP receive buffer from 13 Mbit/s | 28.2-30.4 | 1.05 | Dropped: it holds more unsent data ahead of a request |
| 64 KB of unsent data per stream | 29.0-30.9 | 1.05 | No gain |
| `-O2 -flto -fno-plt` | 29.2-30.9 | 1.05 | No gain |
| mimalloc | 30.5-31.0 | 1.05 | No gain |

Reno in place of BBR on the loopback connections gained nothing either, in a later series.

**GSO.** A `tbf` on the sender's machine releases a batch whole ([shapers_and_wireless.md](shapers_and_wireless.md)).
Keeping batches out of the trains would not be enough, since the batch also waits for all of its tokens,
which looks like a queue. So a link sends single trial batches, and uses GSO only while they arrive
spaced at its own rate. Behind the kernel's `tbf`, `shapers/repeated` had a p99 of 47-64 ms with that
rule and 46-486 ms without GSO, in one run each.

**Reply fragments** go to the bulk socket, which a timer reads. A GRO batch is steered by its first
packet and may hold the end of the reply, so the filter also checks the length.

**Bulk every 2 ms** would nearly meet the target: 20.9-23.8 in the first table's series, and 20.9-21.8
alone. It is limited because of what it did elsewhere, in the simulator:

| Applied to | Cost |
|---|---|
| Every link from 40 ms | `churn` 1.31 for 1.21, `shaper` 0.849 for 0.874, `wireless` 0.615 for 0.642 |
| Links that fill their narrowest hop, from 60 ms | Beside a route trial on an uplink of 15 Mbit/s, requests waited 29 ms instead of under 15 |
| The same from 40 Mbit/s | The home of `last_mile` with a 3 ms buffer lost 6% of its goodput |

The last cost remained with paced replies, so the batch itself overflows. Nothing tells such a buffer
from the 250 ms of `head_of_line`, because the controller hardly ever queues 4.5 ms in either. One test train of
7 ms was harmless, but found the deep buffer in only one of three seeds, probably because the uplink
shaper spreads it. A link now doubles its batches only after 32 packets have waited 4.5 ms without being
dropped, which does not happen in `head_of_line`.

## The busiest office

We counted its packets by content in the simulator. Per second:

| | In | Out |
|---|---|---|
| Bulk, and its acknowledgments and credit | 2,900 | 8,800 |
| Requests and small replies; their copies | 1,850; 3,650 | 790; 960 |
| Replies; repair packets | | 7,100; 1,880 |
| Ends of streams, with the reply's acknowledgment | 1,070 | |
| Other acknowledgments | 1,300 | 2,250 |
| Keepalives, probes, status and link queries | 1,830 | 1,200 |
| Link reports by themselves | 140 | 1,900 |

So a link report and a circuit acknowledgment already share one packet, except where a copy arrived
after the answer to its original. Copies no longer ask a shared office for a report. The real office
sent only about 100 packets a second fewer, because its 1 ms interval already collects most copies
before the answer leaves.

We again did not merge the link's and the circuit's records of a packet. Sending, receiving and
acknowledging at the circuit, without the streams' own work, is under 2% of the profile. A merged record
would need a second form of loss recovery for relayed circuits, and a conversion at each change of link.

Half of the time is in the kernel: TCP to the service 26%, `sendmmsg` 15%, `recvmmsg` 4% and sleeping and
polling 5%. That alone is 0.26 of 0.1.0, so the target needs the other half halved. A fifth of all
samples fell on 145 instructions, mostly the first loads from a peer's state.

| Change, by itself | CPU time | Decision |
|---|---|---|
| Huge pages for the heap | -5.5% | Kept. A thread touches them first, which avoids the stalls that ruled them out before |
| Prefetching the circuit while the link is processed, and the allocations of both | -1 to -2.5% | Kept |
| Prefetching for bulk that is about to be sent | 0 | Dropped |
| libgcrypt for OpenSSL: 136 ns for 387 per acknowledgment, 453 for 675 per full packet | 4.6% to 3.0% of the profile | Kept. Nettle takes 100 and 787 ns, libsodium 164 and 1,178 |
| No link tag over the ciphertext of interactive packets | 1.8% to 0.6% of the profile | Kept |
| The first range of a `RangeSet` inline | 0.8% to 0.5% of the profile | Kept |
| 32 KB of unsent data per pull | -1.5%, within the noise | Dropped |
| `-O2 -flto -fno-plt` | -1%, within the noise | Dropped |
| mimalloc; Reno on loopback | 0 | Dropped |
| An interval of 2 ms | -7 to -10% | Dropped: the p99 latency ratio rises from 1.11 to 1.19 |
| The same with a second poll for replies | -4 to -6% | Dropped |

The last rows show that each turn of the loop has a fixed cost of about 100 us, a fifth of the total.
What is left would cost latency or failure detection: longer intervals, one copy instead of two, or
fewer keepalives. Profile-guided optimization was not measured, because it would double the build.
