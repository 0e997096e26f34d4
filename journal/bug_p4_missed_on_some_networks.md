# Requests miss P4 on some networks and hosts (open)

**Found by** the benchmarks and sweeps of 0.2.0.

**State.** Two causes are fixed: [large messages behind a shaper](bug_large_message_overran_shaper.md) and
[a narrow direct path](bug_sessions_returned_to_full_path.md). No attempt below was kept. Figures are simulated medians of
3 to 12 seeds, as the p99 of lossless requests in round trips.

| Case | Cause | Attempt | Before | After |
|---|---|---|---|---|
| Another program's download | Its queue is in the modem | A competing sender keeps 5% of its rate, not 56%. No Vantage bulk at all gives the same | 4.36 | 4.44 |
| A drop from 100 to 10 Mbit/s | One round trip of bulk is in flight, and takes 600 ms at the new rate | Only idling the link helps: after a drop from 15 Mbit/s the slowest request takes 124 ms, not 790 | 3.44 | |
| Wi-Fi | Its jitter hides the queue. Without bulk the ratio is 1.43 | Subtract at most 3 ms of jitter | 2.26 | 1.93 |
| A host that takes 300 us per datagram | Bulk's minimum rate fills the core | A fifth of that minimum, which breaks its promise and does not help [a studio](bug_studio_misses_p4.md) reliably | 2.16 | 1.53 |
| The first transfer through a shaper, on a late host | Only a queue shows the bucket's fill rate | Half of startup's steps; 1.4 times them | 1.63 | 1.91; 3.33 |
| Mesh 30021 | The best relay is a home whose own push empties its policer | 15% of headroom behind a bucket, not 3% | 2.64 | 2.92 |
| Meshes 30012; 30171 | Requests leave a narrow home relay after an overload | Bulk starts on the direct path. Of 200 meshes, 20 then miss instead of 19 | 1.81; 3.77 | 1.81; 3.31 |
| Mesh 30057, requests with loss | Replies overflow a buffer of 21 ms | A buffer counts as shallow up to 32 ms, not 16 | 2.58 | 2.70 |

**Meshes 30057 and 30077 are no regression.** Over 30 seeds each, they miss on 24 and 2 with 0.2.0, and on 26 and 2 after
its fixes.

**Large replies that overlap** take 1.98 times their floor, and 1.91 without repair packets. They leave back to back at
the link's rate. An ideal queue with the same Poisson arrivals and no headers has a p99 of 1.63. A reply inside an HTTP/2
or ssh connection must follow the download's earlier bytes, by P1; nothing was tried for it.

[The remaining misses](remaining_p4_misses.md), [shapers and Wi-Fi](shapers_and_wireless.md) and
[stalls of the host](host_stalls.md) have the earlier attempts.

**Expected failures.** `test_requests_keep_p4`, `test_generated_mesh_keeps_p4`, `test_lost_reply_adds_one_round_trip` and
`test_overlapping_large_replies_stay_near_their_floor`, in `tests/process/test_known_latency_misses.py`. The cases of
the shaper and the busy host used to stall the processes. They missed equally without bulk, so they showed only the stalls.
