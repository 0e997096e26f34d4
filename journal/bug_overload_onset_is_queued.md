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

[Three later changes](bug_large_office_admitted_long_waits.md) did help a large office.

**Tried for a mild overload.** Taking 100 KB for an overload, after an excess in three intervals of 300 ms, left the same 4 of 72 runs
with an early p99 above twice the floor.

**Tried for many uploaders.** About 375 streams, which are 3.3 s of the link, open in the first 0.25 s, before an announcement has an
effect. An `UploadWindow` of 10-40 KB, by the opener's usual rate, cut the slowest outcome from 6.7-7.4 s to 5.8-6.1 s, and on 3 Mbit/s
from 5 s to 3.6-4.3 s. It is not included: it still misses 3 s, and would refuse a client's few parallel requests behind 50 ms of queue.

**Tried: a standing queue instead of its size.** Five bottlenecks ran with twelve seeds each. At 0.7 of the rate, chance alone keeps such a queue,
so the rule exchanges this bug for a worse one.

| A queue of 50 ms is an overload | Runs at 1.2 with an early p99 above 1.5 | Runs at 0.7 with refusals |
|---|---|---|
| With 200 KB that grow, as now | 5 | 4 |
| Also after 400 ms | 2 | 39 |
| Also after 200 ms | 0 | 53 |
