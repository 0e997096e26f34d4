# The recovery campaign

The generated meshes of `check_generated` have at most ten homes, and missed every collapse that needs dozens of links.
`simulator.check_recovery` disturbs meshes of up to 230. In seeds 1-200, release 0.2.0 misses a condition in 45 cases:
the median in 30, and with failed streams in 20.

With the rules for [long queues](../docs/congestion-control.md#long-queues), which were developed on these seeds, 29 cases
miss: the median in 14, and with failed streams in 8. [Overloaded relays](bug_many_homes_overload_one_relay.md) and
[deep drops](bug_slow_recovery_from_a_deep_drop.md) are the worst. Others have a p99 of 1.6-3, a single failure, or refusals
that outlast the 3 s.

The cost was measured in the simulator, on a version before the last changes to the window's growth and to the test for an
own queue:

| `check_generated 30001-30300` | 0.2.0 | With the rules |
|---|---|---|
| Meshes that miss P4 | 36 | 36 |
| Without loss; with loss | 25; 20 | 20; 23 |
| Median p99 latency ratio | 1.181 | 1.175 |
| Mean goodput ratio | 0.874 | 0.873 |

The benchmarks with the final rules, as simulated medians of seeds 201-203. `herd`, `relay_failure` and `shared_core` were
not compared.

| p99 latency ratio at goodput ratio | 0.2.0 | With the rules |
|---|---|---|
| bufferbloat | 1.07 at 0.90 | 1.07 at 0.90 |
| churn | 1.19 at 0.87 | 1.19 at 0.87 |
| detour | 1.06 at 0.88 | 1.06 at 0.88 |
| head_of_line | 1.04 at 0.88 | 1.04 at 0.88 |
| household | 4.25 at 0.89 | 4.25 at 0.89 |
| large_replies | 1.29 at 0.92 | 1.32 at 0.92 |
| last_mile | 1.17 at 0.90 | 1.17 at 0.90 |
| long_haul | 1.02 at 0.89 | 1.02 at 0.89 |
| rate_drop | 1.18 at 0.89 | 1.18 at 0.89 |
| reordering | 1.21 at 0.91 | 1.21 at 0.91 |
| shaper | 1.06 at 0.87 | 1.05 at 0.87 |
| shapers/first_transfer | 1.39 at 0.87 | 1.39 at 0.87 |
| slow_link | 1.20 at 0.90 | 1.20 at 0.90 |
| wireless | 2.18 at 0.64 | 2.29 at 0.65 |
