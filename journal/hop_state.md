# Leaving a degraded route, and one memory of bad hops

Figures are simulated unless stated. "1.2 at 0.87" is p99 of T / floor at a goodput ratio. The placebo is `--wakeup-us 1`.

## The problem

In `region_degrades`, a city's direct paths become long and narrow under open sessions. For the remaining 37 s, 0.2.1 served the
median lookup at 13 to 19 times its floor on real daemons, and refused 8 to 10%. The same network gives 1.18 at 0.887 if it
starts degraded.

| Cause | Evidence |
|---|---|
| The direct path's cost used the link's base round trip. That rises only on a plateau with under 7% loss, which a full buffer never shows | `--routes --no-bulk`: sessions kept or returned to `direct` for 40 s beside a working standby that was faster |
| No rule charged a direct path's queue at 4 Mbit/s or more. The overload, slow and lossy rules applied only to relays | From the code. The paths have 5 Mbit/s |
| The saturation rule needed 3 s of refusals at a steady rate | The first refusal came 6 s after the change, when requests already took 10 s |
| A failed route returned after 0.75 s at its stale cost | One session of home-3 changed between `direct` and `branch` five times in 24 s |
| The standby and most candidates crossed the same paths: the other office, and the city's own homes | Traces of races: `home-50`, `home-28`, `home-24` before any relay of the other city |
| A session's route limit outlived its route | Refusals named `route_mbit=0.0`. Not measured by itself |
| A queue on the direct link counted as the peer's lateness, which postponed trials by up to 30 s | From the code. Not measured by itself |

Eight places remembered a bad route, with timers from 4 s to 30 minutes. Each had its own guard against blaming a route for an
access link's queue, and the guards together excluded this case.

## The design

1. **Compare, at the same moment.** An access link's queue is on every route, so only a difference between simultaneous probes is
   evidence. This replaces the thresholds by kind of route. It waits until the saving outweighs the detour, as in the
   ski rental problem: a large gain moves at once, and a brief queue beside a long detour never does.
2. **One `HopTable` per node.** The backoff follows the fault's age, not a count, because 40 sessions report one fault 40 times.
3. **Return only after carrying copies.** Probes and trains pass a token bucket, a relay's cap and a path that is merely too narrow.
   The old timers were long because a wrong return cost refusals. A failed mirror costs nothing, so the backoff is 3 to 40 s.

[routing.md](../docs/internals/routing.md#leaving-a-route) has the rules. Seven expected failures of `SaturatedRouteTest` now pass.

## Results

| `region_degrades`, label `after` | 0.2.1 | Now |
|---|---|---|
| Seeds 3001-3016 (0.2.1: 1001-1004) | Infinite at 0.62; 640 failures a run; stall 12 s | 1.16-1.23 at 0.846-0.88; placebo 1.16-1.23 at 0.851-0.88; no failure; stall 1.5 s |
| Real daemons, seeds 21, 22, 23, alternately | Infinite at 0.70, 0.78, 0.70; 617, 733, 747 refused; stalls 5.7-8.3 s | **1.44 at 0.81**, 1.29 at 0.858, **1.31** at 0.857; none refused; stalls 1.4-1.5 s |

The real runs had 8 cores, of which other programs took 2.5 to 4.8. The emulator's timing error had a p99 of 0.25-0.32 ms. In the
worst run, requests that met no stall had 1.32 before the paths degraded. Earlier versions gave 1.32-1.50 at 0.81-0.83 in four runs.

| Variant, seeds 3001-3003, median | 0.2.1 | Now |
|---|---|---|
| No bulk | Infinite | 1.06 |
| Only longer | 2.82 at 0.86 | 1.18 at 0.87 |
| Only narrow: 1 Mbit/s; 5 Mbit/s | 27 at 0.75; 211 at 0.61 | 1.13 at 0.86; **2.03** at 0.86 |
| A policer of 5 Mbit/s and 6 KB | 25 at 0.77 | **6.4** at 0.84 |
| A branch of 10 Mbit/s | Infinite at 0.43; 6,051 failures | **2.22** at 0.88; 51 failures |

| [Generated degradations](degrading_paths.md), seeds 2001-2100 | 0.2.1 | Now | Placebo |
|---|---|---|---|
| While degraded, the median seed | 5.10 at 0.74 | 1.20 at 0.77 | 1.18 at 0.80 |
| Seeds with refusals; with a stall of 3 s | 30; 6 | 5; 2 | 8; 1 |
| Seeds that reach 1.3 at 0.85 | 1 | 14 | 12 |
| After the recovery | 1.30 at 0.85 | 1.29 at 0.84 | 1.29 at 0.84 |

Of 200 `basic` meshes, 27 exceed 1.5, against 26 and the placebo's 25, at 0.877 against 0.878. The other benchmarks (4 seeds; 32 for
`last_mile`, `herd` and `relay_churn`) and six studio scenarios at scale 0.1 (1 to 4 seeds) differ by about as much as a placebo does.

## What each part gains

Each row removes one part. The `region_degrades` column is from an earlier version, seeds 1001-1004.

| Without | `region_degrades` | Generated, 2001-2060: median; p90 of the seeds; refusals |
|---|---|---|
| Nothing | 1.17 at 0.869 | 1.21 at 0.75; 4.5; 582 |
| The comparison | Infinite at 0.775 | 3.15 at 0.76; infinite; 3,879 |
| Recognizing homes that share the direct path | 1.20 at 0.834 | 1.24 at 0.77; 6.5; 605 |
| A new bulk decision at a penalty, without a trial | 1.19 at 0.857 | 1.25 at 0.75; 5.0; 582 |
| The mirror | The same: probes show a longer path | 1.24 at 0.76; 6.3; 599 |
| A narrow path's cost above 4 Mbit/s | 1.19 at 0.869 | 1.21 at 0.75; 4.5; 585 |
| Discarding a drop of the access link's capacity | The same | 1.22 at 0.75; 4.5; 603 |
| A new search at a degradation | Not run | 1.24 at 0.78; 5.2; 581 |

Only the comparison clearly exceeds the noise in the last column. The discard was added for lone homes whose paths all degrade: seeds 5
and 38 went from a goodput ratio of 0.15 to 0.70 and 0.80, in a batch with other changes. It, the narrow cost and the new search
are candidates for removal. A second home as standby takes `mass_failure`'s slowest request from 1.8 to 1.4 s (scale 0.1, median of 4 seeds).

## What failed

| Attempt | Result |
|---|---|
| Let the copies renew a low bandwidth estimate, and delete packet trains | Replies are paced at the estimate, so they form no train. With a pair in every flight, 1.8 Mbit/s rose to 2.0 in a test. Trains stayed, without their hold-down |
| Judge a test by each probe, or with the link's queue | One reply or the test's own train failed it. It now uses a moving average of the probes |
| Give a collocated relay the direct path's penalty | By reasoning: a neighbour with another provider could never be used. It now gets half, as a cost only |
| Call any relay collocated whose short hop is under two thirds of its long one | A relay 118 ms away lost its place among the candidates: seed 1082 had a median of 32 times its floor. The short hop must be under 30 ms |
| Take the three fastest of twelve equal relays | Every home took the same ones, and one seed had 0.767. A salt per session spreads them |
| Count a narrow link's queue up to 16 Mbit/s | A drop of the home's own downlink to 12 Mbit/s caused a detour |
| Count loss as it decays, or during a restart | The end of an outage charged a good route. A round now needs new losses |
| Take any second hidden delay for an access link's | Sessions stayed on an overloaded relay. Only loss counts |
| Extend the trial of a pull's move while its rate rises | The move always stayed, at 0.71 instead of 0.83. The new link's startup ends early in 3 seeds of 5, as in 0.2.1 |

## What remains

[The latency map](latency_map.md) has since dealt with discovery, the backoff of `RelayRecovery`, the phases of `BulkPlanner` and most refusals.

- **The code grew.** `routing` has 7,957 lines against 7,406, with 241 constants against 258; `congestion` has 23 more lines. Six memories
  and the failures of `RouteRanker` are now the `HopTable`. `RelayRecovery` keeps its own probe backoff, the ranker its measured round trips, and
  `CircuitTable` its last lossy route. `BulkPlanner` has no explicit states yet.
- **A shared narrow path or policer that is still the shortest.** Each session passes its test, and together they queue. That needs a
  measure of the path's total load, or a penalty that the homes of a city share.
- **Discovery.** Seeds 2028, 2047 and 2060 still collapse. In 2060, sparse sessions of 56 homes stay on routes over the same paths. Both
  heuristics for homes that share a path guess what a *latency map* would know. It must hold round trips from before a change as well as after.
- **Two paths that narrow together pass for the downlink** (seed 2024): its admission then refuses for 5 s, and the comparison is off.
  A `BottleneckModel` should not attribute a delay to the access link until an unloaded link has seen it too.
- **Refusals start about 0.5 s into an overload, and a comparison takes as long.** *Admission by queueing time* could hand the backlog to the
  standby first. The rule for a first hop with a full buffer also refuses just after a failover (`--continuous --seed 32000079`).

## An endpoint's overload that passed for the route's

| Symptom | Cause | Fix |
|---|---|---|
| `OverloadOfOwnDownlink…` moved the session in 1 of 60 variants (buffer, rate and seed) | The responder measured the route while its window drained the relay's queue, and set a limit of 3.2 Mbit/s on a downlink of 10. The rate then stayed under 40% of that for 2 s, so the refusals counted against the route | The overload lasts for as long as that limit rises |
| `OpenerKnowsWhether…` failed 5 of 24 placebos | The peer's capacity was unknown at the first sample, so the opener's own 100 Mbit/s became the peak for minutes. An overload of the peer's 10 Mbit/s then moved the session twice, and each move restarted the responder's measure of demand | One peak per access link: 0 of 24 |

Two guesses failed. Comparing the limit's capacity with the downlink's does not help, because that capacity is the underestimate. Extending every
endpoint fault, a session's start included, kept requests on a narrow path for over 3 s.

`OpenerKnowsWhether…` keeps its wider links. With 10 Mbit/s everywhere, the opener's own downlink sets the limit in 10 of 24 placebos, and the responder
rightly raises its own. The test now also requires the route to stay. The outage campaign's allowance of 300 ms before the end of a lease is gone: the
checker dates a hold from its refusal. `--outages` 48000007 fails with or without it, because [a lease counts from the last packet](bug_office_crash_ended_leases.md).

## A test that was loosened and restored

`AllSessionsOfAHomeFindTheNextRelayWithinSeconds` requires one of 16 sessions to take its direct 2 Mbit/s path, which is 5 ms faster than the
spare relay. An intermediate version failed that on 6 of 8 seeds, because the failover fills that path's queue, and the assertion was
relaxed. The final code passes the original on its seed, so it is back; other seeds were not run again. In the large mesh that session was
on a relay 45 s later. Why was not established.
