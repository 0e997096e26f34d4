# The recovery campaign

The generated meshes of `check_generated` have at most ten homes, and missed every collapse that needs dozens of links.
`simulator.check_recovery` disturbs meshes of up to 230. In seeds 1-200, release 0.2.0 misses a condition in 45 cases:
the median in 30, and with failed streams in 20.

With the rules for [long queues](../docs/internals/congestion-control.md#long-queues), which were developed on these seeds, 29 cases
miss: the median in 14, and with failed streams in 8. [Overloaded relays](bug_many_homes_overload_one_relay.md) and
[deep drops](bug_slow_recovery_from_a_deep_drop.md) were the worst. [Their fixes](#after-the-fixes-for-relays-and-deep-drops) followed.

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

## After the fixes for relays and deep drops

Of seeds 1-200, 21 miss a condition, against 31 just before these fixes: the median in 9 instead of 16, and with failed
streams in 2 instead of 10. The fixes were developed on these seeds, and the marginal misses change with any change of timing.
Two or three of the earlier misses were the campaign's own: it took the refusal of a bulk stream for a failure.

On fresh seeds 1001-1150, 22 cases miss a condition against 33 in 0.2.0: the median in 8 instead of 20, and with failed streams in
none instead of 14. That release's simulator counts a refused bulk stream as failed. Four of the 22 pass on 0.2.0: 1040 with 79 late
refusals, and 1062, 1089 and 1102 with a p99 of 1.5-2.0. The worst medians are those of uploads after a deep drop: 41 in 1039, and 34
in 1118, where 0.2.0 has 2.2 but fails 35 streams. None of them was traced.

These real daemons ran the campaign's scenarios once each, alternately with 0.2.0, on ten cores of a machine with a load of 45-190.
That load lengthens the tails. The build preceded the last changes to `RelayAdmission`. Cells have the median and p99 of T / floor, from
3 s after the drop.

| Scenario | Shaper | 0.2.0 | Fixed |
|---|---|---|---|
| 30 pulls, 100 to 10 Mbit/s | Emulated | 26.1, 114 | 1.00, 1.82 |
| | `tbf` | 36.9, 117 | 1.35, **7.9** |
| 49 pulls, 34 to 5 Mbit/s (seed 104) | Emulated | 176, 16 refused | 0.88, **12.5** |
| | `tbf` | 176, 24 refused | 0.88, **58** |
| 50 homes overload a relay that falls from 50 to 10 Mbit/s; p99 of accepted requests | Emulated | 146 | **4.2** |
| | `tbf` | 138 | 1.34 |

The cost in the simulator, with the same build: `check_generated 30001-30200` has 19 meshes that miss P4, against 23 in 0.2.0. Two of
them are new, both with loss (30057: 2.61 for a limit of 2.50; 30077: 3.18 for 2.74), which is [chance](bug_p4_missed_on_some_networks.md). The median p99 latency ratio is
1.174 against 1.179, and the mean goodput ratio 0.874 in both.

Of 17 benchmarks, as medians of seeds 201-203, 15 are within 0.01 of 0.2.0 in both ratios. `wireless` has 2.37 at 0.66 instead of 2.18 at
0.64. `herd` has 1.13 at 0.83 instead of 1.14 at 0.89: its single runs reach either about 0.84 or 0.89, before these fixes too.

## After the fixes for uploads

[These fixes](bug_uploads_collapsed_behind_a_relay.md) were developed on seeds 1-1400 and 5001-5400. Both versions are judged against the
undisturbed runs of the earlier one. Failed streams are those of the whole run.

| Seeds | Cases that miss, before; after | That miss the median | Failed streams |
|---|---|---|---|
| 1-200 | 21; 14 | 10; 5 | 764; 0 |
| 9001-9150, fresh | 14; 13 | 3; 0 | 3; 0 |

| Remaining cause | Seeds |
|---|---|
| Uploads of dozens of homes, mostly beside their pushes, keep a queue | 79, 90, 100, 107, 158, 178 |
| Probes and retransmissions of many pulls prolong the drain | 69, 104; probably 200 |
| An access link keeps the capacity of a dip | 173 |
| A p99 of 1.7-2.8 behind shapers, not traced | 73, 84, 149, 160 |

After the first of two commits, `check_generated 52001-52120` had 13 meshes that miss P4 instead of 12, with the same median p99 (1.171)
and mean goodput ratio (0.874). The new one, 52037, changes with `ConstantDelayDetector`: its p99 / floor is 2.33 instead of 2.16. With five
other node seeds it is the same in four, and 1.43 instead of 1.79 in one.

## Cost of the fixes of 0.2.1 on real daemons

`./dev bench NAME --seed 201`, the first four with `--duration 40`: three runs of 5a67d10 and of 1aefc99 in turn, on a virtual
machine with 32 AMD EPYC cores. The scenarios ran side by side, on four cores each. No request failed. Each cell has the median
and the range.

| Scenario | p99 ratio, 0.2.0 | With the fixes | Goodput ratio, 0.2.0 | With the fixes |
|---|---|---|---|---|
| `bufferbloat` | 1.10 (1.10-1.11) | 1.11 (1.11-1.12) | 0.903 (0.900-0.904) | 0.901 (0.898-0.902) |
| `detour` | 1.10 (1.09-1.10) | 1.09 (1.08-1.11) | 0.881 (0.880-0.882) | 0.879 (0.876-0.883) |
| `large_replies` | 1.38 (1.37-1.98) | 1.38 (1.33-1.38) | 0.915 (0.914-0.916) | 0.915 (0.915-0.916) |
| `slow_link` | 1.23 (1.22-1.24) | 1.23 (1.22-1.23) | 0.897 (0.896-0.898) | 0.898 (0.897-0.899) |
| `rate_drop` | 1.19 (1.19-1.59) | 1.22 (1.20-2.06) | 0.879 (0.870-0.882) | 0.877 (0.863-0.886) |
| `relay_failure` | 1.10 (1.10-1.14) | 1.10 (1.09-1.10) | 0.853 (0.841-0.861) | 0.840 (0.819-0.842) |
| `shaper` | 1.08 (1.07-1.16) | 1.07 (1.06-1.09) | 0.869 (0.862-0.872) | 0.869 (0.855-0.873) |
