# Requests miss P4 on some networks and hosts (open)

**Found by** the benchmarks and sweeps of 0.2.0.

**Symptom.** In the simulator, the p99 of lossless requests is 2.6 round trips on Wi-Fi, 4.3 beside another program's
download, 3.1 across a sudden rate drop, 2.6 on a host that stalls, 2.2 in the first transfer through a shaper on such a
host, and 2.9 in generated mesh 30021. Large replies that overlap take 2.2 times their floor.

**State.** Not fixed. [The remaining misses](remaining_p4_misses.md), [shapers and Wi-Fi](shapers_and_wireless.md) and
[stalls of the host](host_stalls.md) have the known causes and the attempts so far.

**Expected failures.** `test_requests_keep_p4`, `test_generated_mesh_keeps_p4` and
`test_overlapping_large_replies_stay_near_their_floor`, in `tests/process/test_known_latency_misses.py`.
