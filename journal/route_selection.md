# Choosing routes

**Problem.** Find the best of hundreds of relays from bounded state, before the first request if possible, and choose which
routes carry bulk without being told any rate. Figures are from the simulator unless stated.

## Interactive routes

"Gain" is the time saved over the direct paths, divided by what the best single relay of each pair would save. Two relays can
take it above 1. The matrix is the measured PlanetLab one, with 0.5% loss.

| Mesh | Sessions with 0 / 1 / 2 relays | Gain | Worst against direct |
|---|---|---|---|
| 200 nodes, each home using about 18 offices, at 60 s | 1,269 / 1,437 / 498 | 1.03 | 1.000 |
| 490 nodes, each home using 2 offices and a home, at 21 s | 504 / 605 / 230 | 0.97 | 1.004 |
| The same, with one search per 30 s for offices and crowded homes not replaced (large mesh) | 516 / 580 / 243 | 0.87 | 1.004 |
| The same at 320 s, with 197 route changes after 20 s and at most one per session | 450 / 606 / 290 | 0.96 | 1.000 |
| 200 nodes, that workload | 235 / 209 / 85 | 1.04 | 1.000 |
| The same on 200 processes, host CPU 95% busy with other work | 214 / 239 / 76 | 0.90 | 1.28 (14 sessions above 1.05) |
| On processes, retrying the direct path | 303 / 160 / 66 | 0.81 | 1.03 |
| On processes, retrying every route | 248 / 198 / 83 | 0.92 | 1.26 (3 sessions above 1.05) |
| On processes, also trying the direct path once after 10 s (current) | 266 / 182 / 81 | 0.89 | 1.02 |

Each process row is one run, with an emulator timing error of 3-11 ms at p99, so the gains differ partly by chance.

What went wrong on the way:

- **Busy hosts inflate measurements.** One slow trial of the direct path was believed for 5 minutes, which is the 1.28 above.
  A trial is now believed for 3 s at first, and no hold-down delays a return to the direct path. The 1.26 came from idle links
  that kept a round trip of up to 330 ms from the start.
- **Enumeration took half of the CPU**, by looking up every pair of relays in maps five times a second. Merge joins of sorted
  reports, at intervals that grow with the session's age, removed it from the profile.
- **A standby through a home hurt.** In `slow_link` its copies crossed a full 5 Mbit/s link: 1.72 at a goodput ratio of 0.68,
  against 1.21 at 0.91 with `routing=direct`. Without a home as the standby of a direct path: 1.28 at 0.89.
- **Inbound neighbours were never relays**, because their records were not held. A 32-node test captured 0.74 of the gain.
- **A policed home stayed a relay** at 15-40% loss (`--random 36`, headline 20). The session did leave, found the route
  unloaded, and came back. Remembering overload for 30 s gave 4.2. Ignoring loss estimates that are falling, which an outage
  leaves behind, gave 6.8.
- **Hole punching failed on nftables NAT** although it worked in the simulator. The cause was the test bed: Linux leaves wrong
  checksums when it translates a GSO batch for a TUN device, and a handshake and its probe form such a batch.

## Bulk routes

The question is whether an endpoint's access link is the bottleneck, in which case a relay gains nothing.

| Signal | `detour` | `herd` | `three_routes` |
|---|---|---|---|
| The link layer's saturation flags | 0.79, lowest share 0.58 | 0.87, lowest share 0.24 | 0.51 |
| The flags, if the rate is also above 60% of the packet-train peak | 0.84, 0.77 | 0.88, 0.05 | 0.50 |
| The rate is within 75-108% of the packet-train peak (chosen) | 0.87, 0.42 | 0.87, 0.40 | 0.85 |

The figures are goodput ratios. The flags come from delay that is common to all links, and several links that each have their
own bottleneck look the same. A rate above every link's own peak, however, proves that the access link is faster than they are.

A trial (add a route, compare the totals) cannot replace that signal: `herd`'s direct path is worth 7%, and two-second rates
vary by 30%. That noise also let one home of `detour` keep a busy neighbour as its relay, which caused the lowest share of 0.42.
Homes must now be idle; the lowest share became 0.74-0.78.

Sixty sessions on `herd`'s 20 Mbit/s direct path sent 50 Mbit/s at their minimum rates, and streams stalled for 7-12 s. Shedding
overloaded routes at random, together with windows sized by the slowest circuit, cut that to 1-2.4 s and raised the lowest share
from 0.32-0.39 to 0.71-0.86.

Trials disturb latency like any joining pull: in `churn`, one per session gave a headline of 2.4. Remembering a confirmed
bottleneck for the whole node gave 1.4-1.6.

With all of the above and the later rate controllers, seed 1:

| Scenario | Headline | Goodput ratio | Lowest share | Longest stall |
|---|---|---|---|---|
| `detour` | 1.09 | 0.90 | 0.89 | 0.40 s |
| `herd` | 1.13 | 0.89 | 0.85 | 0.50 s |
| `relay_failure` | 1.13, slowest request 0.39 s | 0.89 | 0.87 | 0.43 s |
| `three_routes` | 1.11 | 0.92 | 0.92 | 0.19 s |

On real processes, one run each:

| Scenario | Headline | Goodput ratio | Lowest share |
|---|---|---|---|
| `detour` | 1.13 | 0.89 | 0.87 |
| `relay_failure` | 1.26, slowest request 0.38 s, stall 0.46 s | 0.85 | 0.82 |
| `herd` | 5.5 | 0.33 | 0.27 |
| `herd`, 25 s | 4.2 | 0.71 | 0.31 |
| `herd`, 25 s, `egress_shaping=false` | 3.3 | 0.73 | 0.39 |
| `herd`, 20 s, that and `ingress_ceiling=false` | 18 | 0.54 | 0.38 |
| `herd`, 20 s, `routing=single_path` | 1.38 | 0.24 | 0.12 |

`herd` misses its target on processes, and the cause was not isolated. It needs multipath to appear. In the 25 s run the 1,000 Mbit/s
office estimated its uplink at 96 Mbit/s and counted 87 failovers, and a 100 Mbit/s relay measured packet trains of 200-300 Mbit/s.
With `--wakeup-us 200 --timing-error-us 150` the simulator shows part of it: 1.45, and a lowest share of 0.28.
