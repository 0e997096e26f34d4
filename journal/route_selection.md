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

On a quiet 32-core machine, three runs of `herd` at 75e755f gave 1.24 (1.21-1.38) at 0.87. Confined to six cores of a busy host,
where the kernel kept one core full and the others mostly idle, it gave 11-21 at 0.54-0.57, and the planner before it 5.1 at 0.26.

## Bulk routes from fair rates

**Problem.** The planner above knew only whether an endpoint's link looked full. At a full office it let about one session
experiment at a time, so a session at a fiftieth of its share never did (`studio/degraded`). At a full home it kept trying (`churn`).

**Change.** A node reports the rate that one backlogged stream gets on its full link. A session below 70% of that is limited
elsewhere, and adds routes at once; one that has it removes them. Relays are asked for their load before they are nominated.

| Simulated, this change with the probe test below | Before | After |
|---|---|---|
| `degraded` with 300 homes and 4 offices of 100 Mbit/s: goodput ratio, lowest share | 0.86, 0.19 | 0.87, 0.55 |
| `churn`, seed 1: headline | 1.46 | 1.21 |
| Generated scenarios 3001-3100: geometric mean headline; runs with a stream under half its share | 1.64; 10 | 1.49; 6 |

The last row varies by 0.1 between near-identical planners, because a few runs with an overloaded home relay dominate it.

### Telling a full link from equal paths

A downlink of 20 Mbit/s and three paths of 20 Mbit/s show the same packet trains.

| Option | Result |
|---|---|
| Never add a route while the rate is near the trains' | Cannot spread over three equal routes. 1.49 on the generated scenarios, the same as always trying |
| Probes on the second route look for the queue that bulk keeps on the first | Clear in the simulator on separate paths (0.00 ms), but on a shared link most samples were under 0.4 ms. On processes separate paths showed up to 0.8 ms and the shared link often none, so it erred both ways. Removed |
| A trial, once per node and direction in 10 minutes | The second link starts at 2 Mbit/s, which queued 20 ms for 250 ms on a 15 Mbit/s uplink |
| That, with the second link starting at 2% of the node's rate (chosen) | `churn`, 16 seeds with 0.1 ms of host noise: 1.354 to 1.324, against 1.320 with `routing=single_path` |

The slow start also applies to a standby, which then took up to 2.5 s to ramp up after a failover from 0.1 Mbit/s. It now has a
floor of 0.5 Mbit/s.

### Wrong guesses

- **One set of routes per session.** A push began at once on every route of an earlier pull. Separate sets took seed 3081 from
  3.3 to 1.0.
- **Few sessions should experiment at a peer that looks full.** Timing noise inflates packet trains, so `herd`'s 1,000 Mbit/s office
  looked full at 300. Sessions stayed at a lowest share of 0.31; a later run without the rule had 0.69.
- **A trial that does not raise the rate has failed.** While other pulls start, the rate falls whatever the session does, and it gave
  up routes that it needed. A fall of over 20% now voids the trial.
- **Bulk should leave a home relay without waiting for a decision.** No gain on 150 generated scenarios (1.359 and 1.353), so it
  was not kept.

## Degraded cities

At a tenth of full scale the direct paths of `degraded` are ten times as crowded and its cities have few relays to choose from, so
it shows other faults. The runs below keep 30 homes per city. The quarter-scale one has 1,500 homes and 40 offices of 50 Mbit/s.

| Quarter scale | Headline | Goodput ratio | Lowest share |
|---|---|---|---|
| Fair rates | 1.43 | 0.80 | 0.09 |
| Bulk's circuits outside the shared budget, homes before offices, void trials, neighbours from other cities | 1.24 | 0.85 | 0.34 |
| Also the changes below, at 82004c0 | 1.28 | 0.85 | 0.43 |
| At 78155b1, with the last two changes of this section | 1.26 | 0.85 | 0.41 |

Forty interactive sessions kept a home's circuit budget empty, so its pull could not open a second route for 30 s.

| 570 homes and 16 offices | Headline | Lowest share | Sessions with two relays |
|---|---|---|---|
| All of the following | 1.28 | 0.40 | 160 |
| Without the cost of a narrow first hop | 1.32 | 0.37 | 132 |
| Without the limit of 6 neighbours in a home's own city | 1.34 | 0.34 | 283 |
| Without that cost and a quota for candidates in its own city | 1.42 | 0.05 | 167 |

The 8 fastest home routes were all through the session's own city, behind the same 2 Mbit/s path. Searching for neighbours in other
cities, as measured above, made a home's control traffic grow by 30-45% when the mesh tripled. They are now chosen only among homes
that were measured anyway, which gives 1.25.

Two later changes, with four seeds of that scenario:

| | Lowest shares | A lone pull into 7 Mbit/s beside a 2 Mbit/s direct path: goodput ratio |
|---|---|---|
| Before | 0.27-0.48 | |
| The direct path no longer replaces a route that was just added | 0.37-0.53 | 0.73-0.84 |
| It is not preferred once it has proved narrower than the pull | 0.44-0.58 | 0.83-0.93 |

Of four lowest streams examined before these changes, three ended at homes of 6-7 Mbit/s, which two or three routes filled less than
one had. The cause was found later. A home relay schedules a relayed stream with a tenth of its weight, and declared that
weight to the receiver's downlink too. A narrow direct path beside it was granted most of the downlink, and used 2 Mbit/s of it.

| | Before | With the full weight declared |
|---|---|---|
| A lone pull into 8 Mbit/s, 8 seeds: goodput ratio | 0.57-0.87 | 0.89-0.91 |
| 300 degraded homes, 800 others, offices of 40 Mbit/s: lowest share | 0.47 | 0.66; 0.69 with a second seed |
| Generated scenarios 8001-8100: median headline at goodput ratio | 1.19 at 0.89 | 1.17 at 0.89 |

At full scale the lowest share rose only from 0.46 to 0.49, and that stream was not examined.

The same crowding affects failover. When the city of a session's relays fails, candidates from three cities bring the best
remaining route after 2-3 s instead of 4-8 s.

## Homes that are too narrow for the requests

A home gives relayed requests 40% of its link. A session above that waited for seconds, left, found the relay idle, and returned.
Leaving sooner cannot help the 99th percentile, which one second of overload decides. The cost of a home now rises with the session's
own request rate, before any queue forms, and an overload is remembered per relay.

| Headline | 3013 | 3015 | 3055 | 3059 | Geometric mean of 3001-3100 |
|---|---|---|---|---|---|
| Before | 2.9 | 12.0 | 24.6 | 13.2 | 1.58 |
| After | 2.1 | 3.3 | 1.5 | 3.1 | 1.47 |

What remains in 3015 and 3059 is the floor's assumption that a 6 Mbit/s home can relay everyone's requests. The cost counts
only the session's own traffic, so several light sessions can still overload one home for a few seconds.

## The margin in a large mesh

A margin of 10% had stopped sessions from fleeing to relays after inflated start-up probes. It also took the matrix below its target,
which nobody had measured again.

| 490 nodes at 21 s | Gain with 1 initial search | With 3 |
|---|---|---|
| 10% and 4 ms | 0.67 | 0.74 |
| 2% and 1 ms | | 0.92 |
| None | 0.84 | 0.94 |

The large margin now holds only until the direct path has a link, whose base round trip is the minimum of many samples, and a home
has 2 initial searches.

| Mesh | Gain | Worst against direct | Most changes of a session |
|---|---|---|---|
| 490 nodes at 21 s | 0.90 | 1.000 | 0 |
| The same with 0.3 ms of host noise, seed 2 | 0.86 | 1.010 | 1 |
| 490 nodes at 320 s | 0.93 | 1.000 | 1 |
| 490 nodes, 8 s after they start | 0.87 | 1.000 | |
| 200 nodes | 1.06 | 1.000 | 1 |
| 200 nodes, 8 s after they start | 0.98 | 1.000 | |
