# A studio whose offices are short of CPU time misses P4 (open)

**Found by** the benchmarks and sweeps of 0.2.0.

**Symptom.** With 6,040 daemons on two-core machines, saturated relays, a mass failure and a cold start
[miss their limits](../docs/scale.md). A hundredth of the studio with slow simulated CPUs misses P4 too.

**State.** Not fixed. [The collapse of a large office](office_collapse.md) and [mass failure](mass_failure.md) have the known causes and the attempts so far.

**Expected failures.** `test_studio_with_busy_offices_keeps_p4`, in `tests/process/test_known_latency_misses.py`.
