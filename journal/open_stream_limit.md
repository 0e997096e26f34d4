# Overloads that admission could not see or stop

## Uploads on open connections

**Problem.** Eight homes upload on open connections at twice an office's 10 Mbit/s. A ninth home's 5 KB a second then waited 3-18 s at the median, and
some never finished. [Four changes to the senders' windows](bug_open_uploads_starved_one_home.md) had failed: a sender cannot know its share, or whether TCP shares the queue.

**Choice.** The receiver knows both. After an incast of 1 s in which open streams take a quarter, its reports limit each link's interactive packets to
the downlink's limit over a divisor. The divisor starts at the number of links with data, and follows the total rate as in RCP, so it converges on the max-min share.

Eight simulated cases: 3-30 homes, 0-2% loss, buffers of 30-1,000 ms. The figures are the ninth home's, in the six cases that had starved it.

| Variant | Median, ms | Slowest, s | Outcome |
|---|---|---|---|
| Before | 583-17,970 | 2.9 to never | |
| A limit after any incast of 2 s | 112-130 | 0.5-2.5 | It also bound overloads of new streams. A relay's link got a twentieth, because links with only keepalives counted. After a dip, 3 of 10 runs refused 200 or more streams |
| Only for bytes beyond a stream's first 48 KB | 114-118 | 3.7-6.2 | A new pool of connections needs 5 s to get there |
| The same, with a capacity of its own that grows without a queue | | | 5 s after a rise from 10 to 50 Mbit/s it passed 23 |
| **Beyond 20 KB, dividing the limit of the downlink's `RateController`** | 108-113 | 1.7-3.4 | Follows that rise within 0.3 s |

**Cost.** The overloading homes complete 3-12% fewer uploads, because the downlink now keeps its headroom.

## An earlier limit, and one at relays

Twenty homes upload on 16 to 64 connections each, at four times a downlink of 20 Mbit/s with a buffer of 500 ms. Another home makes 10 lookups a second. Three sizes of pool and message, two seeds each.

**At an office,** the lookups took 4 to 9 times their floor for 4 to 7 s, because a connection counted as open only beyond 20 KB. It now also does from its second exchange, and they
recover after 2 s, or 3 s with 64 connections. Starting the limit after 0.3 instead of 1 s gained another half second. That was not kept, since a burst would start it too.
A first version took a new stream for an open one if its first packet was lost, and so slowed the drain in `SixfoldOverloadTest`.
The first second cannot be saved: the senders fill the buffer within 25 ms, before any report reaches them.

**A relay** cannot tell open streams from new ones, and set no limit. An incast of relayed packets that lasts 2 s now starts one. At first any such incast did, which also bound the first queue of a sixfold overload of new streams at an office.

| Limit at the relay | p95 / floor of the lookups, from 7 s after the onset | Refused, of 150 |
|---|---|---|
| None | 15-33 | 0-71 |
| After 3 s, one share per link | 4.8-7.8 | 0-40 |
| After 2 s, one share plus the circuits' payload rates, each up to a share | 14-75 | 40-72 |
| After 2 s, for each circuit twice its rate, up to a share | 1.2-5.1 | 0-41 |
| **The same with four times its rate** | 1.2-1.3 | 0-27 |

The office's link to the relay carries the replies for all members, so one share is too little for it. The third row halved the share, since every uploader then got two, and left nothing for the headers
and copies of small replies. The remaining refusals come before the limit has drained the queue.

**Cost.** The homes that overload a relay complete 11-17% fewer uploads. In 120 fresh seeds of `simulator.check_recovery`, the same 6 miss a condition before and after.

On real daemons, with eight homes on 24 connections each, every lookup was refused from 8 s on before this and [the fair shares](fair_share.md). Now none is, and they take 72 ms at a round trip of 60, in two runs. The uploads fell by 11%.

**Test.** `test_lookups_recover_beside_uploads_on_open_connections`.

## Buffers of 5-10 ms

**Problem.** An incast needed 10 ms of queue, which such a buffer never holds, so only the openers' own refusals bounded the overload.

**Choice.** What overflows waits in its sender, so loss is queueing time. Loss beyond 8% behind a queue counts as delay. Median accepted upload over its floor, eight seeds each:

| Delay per point of loss | 5 Mbit/s, 10 ms, jitter | 10 Mbit/s, 5 ms |
|---|---|---|
| None | 2.5-3.6 | 2.1-3.0 |
| 2 ms | 1.4-2.2 | 1.2 |
| **5 ms** | 1.3-1.4 | 1.1 |

Behind any queue, that delay made an overload behind shapers outlast its demand in 6 of 10 placebos. It now applies only under 40 ms, and none of 10 does.
