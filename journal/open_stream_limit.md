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

**Cost.** The overloading homes complete 3-12% fewer uploads, because the downlink now keeps its headroom. A relay cannot tell open streams from new ones, and sets no limit.

## Buffers of 5-10 ms

**Problem.** An incast needed 10 ms of queue, which such a buffer never holds, so only the openers' own refusals bounded the overload.

**Choice.** What overflows waits in its sender, so loss is queueing time. Loss beyond 8% behind a queue counts as delay. Median accepted upload over its floor, eight seeds each:

| Delay per point of loss | 5 Mbit/s, 10 ms, jitter | 10 Mbit/s, 5 ms |
|---|---|---|
| None | 2.5-3.6 | 2.1-3.0 |
| 2 ms | 1.4-2.2 | 1.2 |
| **5 ms** | 1.3-1.4 | 1.1 |

Behind any queue, that delay made an overload behind shapers outlast its demand in 6 of 10 placebos. It now applies only under 40 ms, and none of 10 does.
