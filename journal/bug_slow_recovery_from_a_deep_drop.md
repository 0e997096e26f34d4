# Many transfers recover slowly from a deep drop in rate (partly fixed)

**Found by** the [recovery campaign](recovery_campaign.md), in the simulator. In 0.2.0 these cases have longer medians.

**Symptom.** An office with 50-150 transfers fell to 5-10 Mbit/s, behind a buffer that then held over a second. Requests took
seconds or failed for 10 s and more.

**Cause.** Such a queue makes every circuit time out. Each home then raced routes through other homes, which all end in the same
access link. In seed 200 their padded probes and copies brought 47 Mbit/s to a downlink of 5.

**Fix.** A queue of 150 ms on the link to a peer counts as that peer's lateness, so retries, copies and races draw on the retry
budget, and relays admit few circuits to it. Routing sees that lateness only for 2 s after a timeout, so that a direct path whose
delay has merely risen is still left for a relay. Without any effect on routing, seed 69 kept 72 failed requests.

Two smaller causes: beside the lowest rates of 60 bulk streams, requests never filled three quarters of the downlink, so no incast
was detected (seed 158: median 9.5 times the floor, now 2.7). And a drain's first, low service rate fixed the admission limit at
a sixth of the capacity (seed 186: 150 late refusals, now none).

**Test.** `test_route_races_do_not_prolong_a_deep_drop`, `test_lookups_recover_from_a_tenfold_drop_of_a_shaper_rate`,
`IncastMonitorTest.QueueSharedWithOwnBulkIsAnIncastAtTheWholeRate` and
`AdmissionControllerTest.LowFirstServiceRateDoesNotLowerTheLimit`. With 30 pulls and a tenfold drop, the p95 exceeded twice the
floor in 7 of 24 runs before, and in 1 now.

**Cost.** Behind such a queue, timeouts are up to 0.5 s longer, as for any late peer.

**Expedited bulk.** Stalled transfers resend a packet at interactive priority, and admission charged those bytes to new streams. In seed 69, a
reply of 10 KB counted as 50 KB. They no longer count (`StreamStarvationTest.ExpeditedBulkIsNoInteractiveDemand`), which cut that case's late
refusals in four runs from 210 to 168.

**Still open.**

- With 50-150 pulls on 5 Mbit/s, the median recovers but the tail needs 1-2 s more, or requests are refused (seeds 69, 104, 200).
  `test_many_transfers_recover_from_a_deep_drop_within_three_seconds` is an expected failure. Reports are sparse, so the office
  sends at its old rate for 0.2-0.5 s and queues 1.6 s. What its timeouts then send doubles the time to drain. Expediting no stalled stream left
  all three misses. Expediting no lost packet either ended the refusals of seed 69, but raised its p99 from 1.5 to over 20 times the floor.
- [Uploads no longer collapse](bug_uploads_collapsed_behind_a_relay.md), but beside dozens of pushes their median stays at 1.6-3.7 times
  the floor (`test_uploads_recover_from_a_deep_drop_of_a_relay_rate`). With under about 40 kbit/s per push, the pushes' lowest rates and
  their control packets keep the queue full: the median is 10-50, and a few streams can fail
  (`test_uploads_pass_more_pushes_than_their_link_can_carry`). Three changes gained nothing in 35 cases: a quarter of the lowest rate, a
  longer memory of slow senders in `DownlinkAllocator`, and leaving the requests' rate out of a sender's limit after an incast.

## Races still prolonged the queue

**Found by** `test_route_races_do_not_prolong_a_deep_drop[200]`, which failed after an unrelated change of timing, and then under 7 of 16 placebos both with and without that change.

**Cause.** All sessions time out behind the office's queue, and race routes through each other. The office answers each new circuit with padded urgent probes. In a trace of seed 69, the control packets of relayed circuits took
2 to 2.7 of its 5 Mbit/s, and the queue stayed at 2 s.

**Fix.** While several links show a queue of 0.4 s in its own uplink, a responder ignores new relayed circuits of a session that still gets acknowledgments. Every route crosses that uplink.

| The office ignores them | Seed 200: draws of 16 whose median exceeds 2.5 times the floor; the worst |
|---|---|
| Never | 7; 7.7 |
| Always, which would end its failovers | 0; 1.2 |
| From a queue of 0.15 s, unless the session is stalled | 1; 5.2 |
| **From 0.4 s, while a packet that left within that queue plus 1.5 s is acknowledged** | 0; 2.3 |
| The same with 2.5 s; from 0.25 s | 0; 1.6 and 1.5 |

The last two would delay more failovers. **Seed 69 gains nothing:** 42 to 119 requests fail before, and 52 to 133 after, in eight draws each. Even an office that ignores all such circuits fails about 50 streams there.

**Cost.** A failover behind such a queue can take up to 1.5 s longer. With the direct paths cut while another program filled a buffer of 0.6 s, the slowest request of four seeds took 1.9 to 2.1 s before and 1.6 to 2.2 s after.
At 1.5 s, 37 to 68 streams failed before and 46 to 62 after.
