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

**Still open.**

- With 50-150 pulls on 5 Mbit/s, the median recovers but the tail needs 1-2 s more, or requests are refused (seeds 69, 104, 200).
  `test_many_transfers_recover_from_a_deep_drop_within_three_seconds` is an expected failure.
- Uploads of 40-230 homes through a relay that falls to 5-10 Mbit/s still queue for seconds, and some fail (seeds 79, 100, 107). The
  office's pauses cross the same queue as the uploads, and in seed 107 its padded probes reach 15 Mbit/s. Pauses of up to 1 s
  instead of 0.3 s changed little. `test_uploads_recover_from_a_deep_drop_of_a_relay_rate` is an expected failure.
