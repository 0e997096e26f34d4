# Routes to the peers of a release

## Problem

A swarm [collapsed its office](bug_release_behind_symmetric_nats_collapsed.md) when readers needed relays. A relayed piece costs the
relay's uplink as much as sending it from there would. So a relay helps only if its uplink could not have sent the piece: it must be
neither the origin nor a home, which either reads the version too or has little to spare.

## Options

1. **Direct peers only.** It is the simplest rule, and was not built. With 40 offices and few public homes, all homes behind
   symmetric NATs would share one origin's uplink. In the row "Wide second office" below, that is at least 160 s instead of 21.
2. **Exclude the origin as a relay, race nothing, and limit relayed sources by their rate.** This ended the reported cases, but two
   new ones still collapsed, with 148 copies sent and no `get` done: a narrow second office, and two public homes.
   - A relayed session asked its peer for a link report. That call is a stream to another service, so for its duration the session
     counted as an ordinary one, and moved to the origin, where it stayed.
   - The public homes were the nearest relays. They relay only within what their own serving leaves, so those circuits failed
     in turn, and each reader opened a new source twice a second.
3. **The same, with no search and no home as a relay.** Chosen.

The tracker's view of NATs cannot be the rule by itself: a mesh with one office has one observer, so nobody knows that its NAT is
symmetric. The tracker's flag therefore only saves attempts, and a reader counts a source by the route that it has after 2 s.

The earlier test for "only replaceable streams" compared two counts and latched. A closed source's stream outlives its
registration, which made exactly the stalled sessions ordinary ones. The session now asks its streams for their service.

## Measurements

Simulated: the time until the last home has the build, and the origin's bytes in copies. Homes have 5 Mbit/s up, the origin 20, the
round trip is 40 ms with 1% loss, and the build has 5 MB. One seed each: 1 for the first two columns, 7 for the last.

| Homes | 0.3.0 | Option 2 | Option 3 |
|---|---|---|---|
| 20 symmetric | None in 300 s; 145 | 50.9 s; 24.6 | 50.6 s; 24.6 |
| 10 symmetric, 10 port-restricted | 261 s; 124 | 30.5 s; 14.8 | 31.0 s; 15.0 |
| 8 symmetric, 32 port-restricted | 169 s; 80 | 30.9 s; 14.9 | 30.8 s; 14.9 |
| 40 port-restricted | 14.8 s; 6.9 | 13.1 s; 6.2 | 12.2 s; 5.9 |
| 40 symmetric, and a second office with 10 Mbit/s | None; 149 | None; 149 | 68.7 s; 33.3 |
| 30 symmetric, 2 public | None; 148 | None; 148 | 54.8 s; 26.7 |
| Wide second office (100 Mbit/s): 20 symmetric, 10 MB, origin 10 Mbit/s | 23.2 s; 2.8 | 22.6 s; 2.8 | 21.2 s; 2.7 |
| 100 symmetric, 3 MB, and a second office with 20 Mbit/s | Not run | Not run | 84.0 s; 67.6 |

Swarms without NATs lose nothing by having no standby and no bulk trials. Seeds 11 to 13, the last home over the bound:

| Scenario | 0.3.0 | Option 3 | Lookups, 0.3.0 | Option 3 |
|---|---|---|---|---|
| `release_day` | 1.28, 1.27, 1.29 | 1.27, 1.23, 1.28 | 1.25, 1.28, 1.29 | 1.26, 1.25, 1.52 |
| `release_churn` | 1.61, 1.50, 1.50 | 1.50, 1.43, 1.45 | 1.75, 1.27, 1.28 | 1.22, 1.21, 1.24 |

`consumer_release` at a scale of 0.025 (152 homes, a fifth of them symmetric, one office, 30 MB, seed 1) took 25.7 s before and 25.2 s after.
It was not run with several offices.

Three seeds without a placebo do not establish a gain there. The gains of the single rules were not measured apart.

## Not solved

Users' own pulls between such homes can still make circuits of under 100 kbit/s through one relay, and those sessions still race.
