# A pull can get a small part of its share (open)

**Found by** the benchmarks and sweeps of 0.2.0.

**Symptom.** In generated wide mesh 30049, one pull gets 5% of its fair share.

**State.** Not fixed. [Shapers and Wi-Fi](shapers_and_wireless.md) and [relay churn](relay_churn.md) have the known causes and the attempts so far.

**Expected failures.** `test_each_pull_gets_a_quarter_of_its_share`, in `tests/process/test_known_latency_misses.py`.
