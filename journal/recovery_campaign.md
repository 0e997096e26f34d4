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
