# Pulling through the nearest office

A home asks bulk to leave a gap for each reply. A distant sender's gap arrives too late for a near office's reply. In a
prototype on 0.1.0, pulling through the nearest office lowered P4's misses from 53 to 40 of 400 generated meshes.

The version that was built applies to a nearly full downlink under 25 Mbit/s, whose bulk has a last hop 10 ms longer than the
shortest round trip of its requests. The office must have twice the home's rate to spare. The pull leaves when the
office has none, or if its rate fell by 7%.

These are 100 fresh generated meshes, chosen to have such a home and several offices, with reply reservation on:

| Variant | P4 misses | Geometric mean p99 | Goodput ratio | Mean lowest share |
|---|---|---|---|---|
| Off | 21 | 1.332 | 0.857 | 0.794 |
| Placebo (`--wakeup-us=1`) | 17 | 1.340 | 0.857 | 0.795 |
| `--set nearest_last_hop=true` | 18 | 1.323 | 0.860 | 0.783 |

It changed 64 of the runs, but its gain does not exceed the placebo's, and it spends office uplink. It stays off. Unlike the
prototype it skips offices without spare capacity; whether that or the new controller explains the difference was not tested.

The switch has since been [deleted](routing_ablation.md). Commit cca189dd has it.
