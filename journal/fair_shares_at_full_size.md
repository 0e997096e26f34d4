# The changes to admission and failover at full size

**Question.** Fair shares, the deadline of deferred streams and the new failover timers were judged in the simulator and on a few daemons. Do 6,040 daemons still pass `mass_failure` with the
history checker, and are a cold start and a release no worse? One machine holds 1,000 daemons, and no office with thousands of sessions.

**Method.** 168 four-core machines as they came, with two cores for each office, and c266479f against f494bddf. The runs followed each other in this order. The worst machines lost 2 to 2.6 cores to steal, far more than in [the earlier series](where_the_time_goes.md).

| Run | Commit | p99 ratio at goodput ratio | Failed lookups | Failed streams | History checker |
|---|---|---|---|---|---|
| `mass_failure`, seed 701 | c266479f | 2.21 at 0.805 | 0 | 1,576 | 56 violations: 53 failures despite a route, and 3 stalls of up to 4.2 s |
| `cold_start`, seed 702 | c266479f | 2.75 at 0.806 | 12 | 1,254 | |
| `cold_start` | f494bddf | 2.57 at 0.812 | 11 | 9,970 | |
| `mass_failure` | f494bddf | 2.30 at 0.816 | 39 | 1,611 | None |
| `mass_failure` | c266479f | 2.86 at 0.783 | 864 | 2,016 | None |

"Failed streams" is the report's `failed`. No run had a wrong, truncated or duplicated stream.

- The 20 violations that the first run lists are in its first 9 s, long before the fault. It was the first run on fresh machines, whose first touches of memory are slow. f494bddf had no such run, so that is a guess.
- In the last run, one machine with homes was at 100%, and had the excess of failed requests and a pull that stalled for 42 s. It was at 95% in the run before, with 1.3 cores of daemons against 2.3.

**Answer.** The cold start failed an eighth as many streams, in one pair. `mass_failure` is not shown to be as good as before: one of two runs had violations, and the other an overloaded machine.
Whether the new code makes starved homes spend more CPU time is open. The release was not run.
