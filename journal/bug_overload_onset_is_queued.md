# The first requests of an overload are queued, not refused (open)

**Found by** the benchmarks and sweeps of 0.2.0.

**Symptom.** In the simulator, accepted requests take 3.4 times their floor early in a mild overload. With 100
uploaders at twelve times a link's rate, the slowest takes 6.7 s.

**State.** Not fixed. [Overload](overload.md) and [many uploaders](many_uploaders.md) have the known causes and the attempts so far.

**Expected failures.** `test_onset_of_an_overload_queues_no_request` and
`test_large_overload_answers_or_refuses_within_three_seconds`, in `tests/process/test_known_latency_misses.py`.
