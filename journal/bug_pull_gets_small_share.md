# A pull can get a small part of its share (open)

**Found by** the benchmarks and sweeps of 0.2.0.

**Symptom.** In generated wide mesh 30049, one pull gets 5% of its fair share.

**State.** Not fixed. [Shapers and Wi-Fi](shapers_and_wireless.md) and [relay churn](relay_churn.md) have the known causes and the attempts so far.

In that mesh the direct path's round trip rises to 250 ms as the pull starts. While it ramps up it is the slowest route,
so a narrow home replaces it, and a session that slow has no free slot in which it could return.

| Attempt | Mesh 30049 | Wide meshes 30001-30200 |
|---|---|---|
| Before | 0.06 | 6 under a quarter; mean lowest share 0.679 |
| A rejection of the direct path lasts 5 s, not 2 minutes | 0.06 | |
| The direct path needs no free slot | 0.09: it returns after 3 s, but stays slow | 6; 0.676 |

Neither was kept.

**Expected failures.** `test_each_pull_gets_a_quarter_of_its_share`, in `tests/process/test_known_latency_misses.py`.
