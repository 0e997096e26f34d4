# A late office stopped bulk on its links

**Found by** [a review](bug_input_queue_blocked_failover.md), as known issue S12. Traced in the simulator.

**Symptom.** After the direct path to a large office had failed while its input waited 0.18 s or more, an upload crawled at 3 to 10 KB/s through the relay, and a pull stalled for up to 3.5 s.

**Causes.**

1. A link holds its bulk while a report is 50 ms overdue. Its round trips use the kernel's receive times, and so omit the wait in the socket of either end. Behind a longer wait every report was overdue.
   A link with one stream empties and starts again, which hid this. A relay's link always has some packet under way, so it held its bulk for good, and so did the office's own links.
2. The first race skipped a relay whose earlier, unanswered circuit still existed. That circuit then failed and was removed, 0.1 s before its answer came. The next race to a late peer waits 1.7 s.

**Fix.** The hold allows for three times the lateness of both ends, up to 0.5 s, as the timeouts do. `BulkThrottle` still limits the rate. A session keeps its circuits for 1 s after its first race, also if the peer is late.

Cells are the longest stall in seconds of a pull and an upload, with the path cut toward the home; and toward the office.

| Cumulative | Wait of 100 ms | 180 ms | 300 ms |
|---|---|---|---|
| Before | 2.7, 2.0; 2.6, 2.1 | 3.0, crawls; 2.3, crawls | 3.5, crawls; 1.5, crawls |
| The peer's lateness | 2.7, 1.9; 2.6, 2.2 | 3.0, 1.9; 2.3, 2.3 | 3.5, 1.9; 1.5, 2.5 |
| The node's own | 2.1, 1.9; 2.2, 2.2 | 2.8, 1.9; 1.9, 2.3 | 4.3, 1.9; 1.8, 2.5 |
| Circuits outlast the first race | The same | The same | 2.6, 1.9; 1.8, 2.5 |

**Wrong guesses.** The uploads had been reported as failed, but only never finished. We also let both ends send on a new circuit before its probe was answered, to save a round trip. That changed no stall toward the home, because the link held the data anyway, and it was not kept.

**Cost.** If a late node's link fails, it sends bulk into the outage for up to 0.5 s longer.

**Tests.** `OverloadedPeerTest.PullFailsOverBehindALongInputQueue` and `UploadFailsOverBehindALongInputQueue`.
