# A studio whose offices are short of CPU time misses P4 (open)

**Found by** the benchmarks and sweeps of 0.2.0.

**Symptom.** With 6,040 daemons on two-core machines, saturated relays, a mass failure and a cold start
[miss their limits](../docs/internals/scale.md). A hundredth of the studio with slow simulated CPUs misses P4 too.

**State.** Not fixed. [The collapse of a large office](office_collapse.md) and [mass failure](mass_failure.md) have the known causes and the attempts so far.

[One cause](bug_sessions_returned_to_full_path.md) needed no shortage of CPU time, and is fixed. The other attempts
throttled bulk further, and were not kept. Cells have the median p99 of T / floor for accepted requests, over six seeds
at a hundredth of the scale. Single runs range from 1.1 to 21.

| Variant | `degraded`, 200 us per datagram | 400 us | `mass_failure`, 200 us | 400 us |
|---|---|---|---|---|
| Unchanged | 1.54 | 2.67 | 2.16 | 7.98 |
| A fifth of the minimum bulk rate | 1.97 | 2.39 | 2.56 | 4.47 |
| Half of `BulkThrottle`'s target delay | 2.03 | | 2.53 | |
| No bulk at all | 1.11 | 1.83 | 1.46 | 2.23 |

At 400 us no throttle can suffice. Nothing was tried for the cold start.

**Expected failures.** `test_studio_with_busy_offices_keeps_p4`, in `tests/process/test_known_latency_misses.py`.
