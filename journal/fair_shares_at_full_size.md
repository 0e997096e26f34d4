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

**First answer.** The cold start failed an eighth as many streams, in one pair. `mass_failure` is not shown to be as good as before: one of two runs had violations, and the other an overloaded machine.
Whether the new code makes starved homes spend more CPU time is open. The release was not run.

## The repetition

**Question.** Were those violations and that overloaded machine the code's or the machines'? The same 168 machines run `mass_failure` once to warm up, and then 767d8eb3 and f494bddf in turn.

| Order | Commit | Seed | p99 ratio at goodput ratio | Failed requests and streams | History checker: violations; longest stall |
|---|---|---|---|---|---|
| 1 | f494bddf | 800 | 1.33 at 0.843 | 0 | 0; 1.2 s |
| 2 | 767d8eb3 | 801 | 1.33 at 0.844 | 0 | 0; 1.2 s |
| 3 | f494bddf | 801 | 1.39 at 0.843 | 0 | 0; 1.2 s |
| 4 | 767d8eb3 | 701 | 1.41 at 0.844 | 0 | 0; 1.1 s |
| 5 | 767d8eb3 | 802 | 1.46 at 0.840 | 0 | 0; 0.8 s |

These were other machines, in the order in which they came. The worst still lost up to 2.5 cores to steal, but the median one with homes 0.2 in the first run, against 0.8 in the last run above.

**Answer.** The machines': the seed that had 56 violations has none, and both commits spend the same CPU time (a median home 0.008 cores, a median office 0.38 to 0.40).
No machine was saturated this time, so the runs do not compare the two on one that is.
