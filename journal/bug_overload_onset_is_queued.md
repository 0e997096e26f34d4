# The first requests of an overload are queued, not refused (open)

**Found by** the benchmarks and sweeps of 0.2.0.

**Symptom.** In the simulator, accepted requests take 3.4 times their floor early in a mild overload. With 100
uploaders at twelve times a link's rate, the slowest takes 6.7 s.

**State.** Not fixed. [Overload](overload.md) and [many uploaders](many_uploaders.md) have the known causes and the attempts so far.

**Expected failures.** `test_onset_of_an_overload_queues_no_request` and
`test_large_overload_answers_or_refuses_within_three_seconds`, in `tests/process/test_known_latency_misses.py`.

**Tried at a large office.** In three runs of `OfficeLoadTest` at twelve times the capacity, the slowest refusal took 1.9-2.4 s and
the longest stall of a pull 2.7-3.0 s. Dropping datagrams after 150 or 250 ms instead of 400 made both worse, up to 4.7 s. Refusing
behind 12 ms instead of 20 left the accepted p99 at 1.4-1.8 times the floor, against 1.4-2.2.
`test_large_office_serves_accepted_requests_near_their_floor` is the expected failure for that.
