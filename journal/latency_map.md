# A latency map of sites

Figures are simulated unless stated. "1.2 at 0.87" is p99 of T / floor at a goodput ratio.

## The problem

In full-scale `studio/degraded`, 56% of the requests above 1.3 times their floor never had their best relay as a candidate. An oracle
of exact round trips took the run from 1.29 to 1.07, and one with 15% of error per hop, as coordinates have, gained nothing.

A home kept its 12 nearest homes as neighbours. With 30 homes in a city, those are its own city and one other, whichever way the
office lies, and whatever their capacity. A mesh with 10 homes per city therefore did better than one with 30.

## The options

| Option | Verdict |
|---|---|
| Coordinates | A degraded city's round trips to the offices are 2.5 times the distance, so they misplace exactly the homes that need relays |
| Landmarks that every node measures | Each gets a probe from every home, which is not flat. By calculation only |
| Gossip between homes | A row needs a link, and a link a handshake and MTU probes, before its site and capacity are known |
| No budget for searches | 1.11 instead of 1.20 on `degraded_routes`, at 1.5 times the CPU |
| **Rows from the rendezvous offices** | Chosen. An office already has a link to each home around it. A route's first hop is the home's own probe, so no estimate is inferred |

Equal rows identify a city without any geography. An office draws each home's relays from the fastest quarter of a site, so the
homes per relay do not grow with the site. [routing.md](../docs/internals/routing.md#the-latency-map) has the rules.

It replaced the Meridian search, queries that made a neighbour probe a target, the list of useful relays, and the limit of 24
subscribers with its hand-over. A home keeps 6 lasting links to homes instead of up to 20.

## Results

| | Before | With the map |
|---|---|---|
| Full-scale `studio/degraded`, `--cpu-us 10` | 1.29 at 0.858, lowest share 0.44 (0.2.1) | **1.08** at 0.863, lowest share 0.63 |
| Full-scale `studio/mass_failure` | Not run at this scale since 0.1.0's 1.57 | **1.11** at 0.853; no failure; slowest request 1.5 s, stall 1.2 s |
| `routing/degraded_routes` | 1.17 | 1.10; the oracle has 1.05 |
| The same with 80 cities of 30 homes | 1.33 | 1.10 to 1.13 in three versions |
| `rtt_matrix_490`, captured gain at 320 s | 0.95 | 0.915 with 16 rows an office; at 21 s, 0.915 with 24 |
| `region_degrades`, real daemons, label `after` | 1.27 at 0.87, 1.27 at 0.85 | 1.22, 1.25, 1.23, 1.23 at 0.86-0.88; **1.30 and 1.32** at 0.86 with 3.6% of steal. No refusal, stalls to 1.4 s |
| 80 `basic` meshes from 51001 | Median 1.19, mean goodput 0.871, 7 misses of P4 | 1.17, 0.868, 10 misses |

Each simulated row is one run, and the full-scale ones precede the last changes to races and enumeration. Shorter headers, which came at
the same time, account for about 0.007 of goodput. `degraded` still misses its goodput of 0.87: its office uplinks are full, so that is
overhead and not placement. The real runs were seeds 8102-8107, two at a time on 32 cores.

| Generated degradations, seeds 6001-6060 | Before | Now | Placebo |
|---|---|---|---|
| While degraded: the median seed; the 90th percentile | 1.28 at 0.79; 4.8 | 1.26 at 0.81; 3.8 | 1.26 at 0.80; 3.9 |
| The worst seed's median request | 19.4 | 1.24 | 1.23 |
| Refusals; stalls of 3 s | 89; 3 | 358; 0 | 4; 0 |
| Seeds at 1.3 and 0.85 | 5 | 7 | 7 |

The collapses are gone, and the typical seed has not changed. 331 of the refusals were one seed's, for the cause in the last row below.

| An idle home, 100-160 s after the start, with 3 offices | 150 homes | 1,500 homes |
|---|---|---|
| Links: mean; most | 13; 21 | 15; 78 |
| Records | 73; 109 | 96; 319 |
| Sent kbit/s; at most 0.04% of an uplink | 1.3; 3.1 | 1.8; 9.0 |

That interval has the last frequent query. With 400 offices, a row holds a sixth of them, so most rows lack a given office. That was not run.

## What each change gained

| Change | Evidence |
|---|---|
| The map, without capacities | 1.33 to 1.10 with 30 homes per city. Idle homes turned out to know no capacity at all, and the gain came anyway |
| A train of three packets at the start | No gain in p99 (1.12 and 1.13); the slowest request went from 396 to 264 ms. Kept, because a slow relay's share of the homes depends on it |
| Equal capacities ordered by ID | Each report had moved its row, so every answer named other relays: 33 new probes a round instead of 14 |
| No search for a shared office (not kept) | The matrix's gain fell from 0.915 to 0.874 |
| A home near an *office* is no longer taken for a city's own; such homes cost half a round trip more for 40 s after the direct path's fault | Seeds 2028, 2047, 2060: from 39, 48 and infinite to 6.5, 9.2 and 9.9, without refusals |
| A home of another site as the standby of a home | Not measured by itself. It addresses the half of `mass_failure`'s tail that was answered over a narrow path |
| New streams wait for the first 1.2 s of a comparison | Seed 2038: 20 refusals to none. Seed 2056: 13 to 7, which the responder refuses |
| A node's own downlink limit does not stop a comparison, and a penalty ends that limit | Seed 2024: 487 refusals to 273. The end of the limit then took 4 runs from 534 to 147, and seed 6018 from 331 to none |

## Wrong guesses

- **That seeds 2028, 2047 and 2060 lacked a map.** They collapsed with it too. In 2060 the relay city was 22 ms from the office, so it passed for
  a home of an endpoint's city, and lost its quota to the client's real neighbours. Behind a policer, the direct path failed without
  a penalty, so those neighbours kept their low cost and won each race with small probes.
- **That a train is harmless.** Nineteen homes that sent theirs together, and repeated them, changed how their office later met an overload:
  `SixfoldOverloadTest` failed in a fifth of placebo runs instead of none. With one train, and not in the first round, it is 2 of 30.
- **That the prototype had found a product bug in `mass_failure`.** Its oracle made `MemberStore::FindRecord` return the records of each site's
  fastest nodes, offices included. `InsertRecord` uses that call to skip a record that is held. So a restarted home discarded every office's record, never had
  an office, and failed when its lease ended. This is from reading the patch. The real map stores nothing that it has not received, and nothing fails.

## Faults that the campaigns found

| Seed | Cause | Change |
|---|---|---|
| `--outages` 33000034 | A limit on bulk overwrote the hop's backoff with 2 minutes, which postponed the test of its penalty | Bulk has its own time in `HopState` |
| `--outages` 42000297 | A penalized route worked as the standby, but was no candidate for a test | A working circuit is one, at its own round trip |
| `--outages` 41000048 | Failed routes took turns three at a time, in races 1.7 s apart | Up to 22 routes all have a turn each second, as room allows |
| `--continuous` 32000079 | The backlog behind a dead relay passed for a full first hop | Not while that relay's reports are overdue |
| `--wide-regression` 7510 | A failover's backlog queued 33 ms at the server, which closed the upload window | Ignored for 1 s after a failover |
| `--anycast` 33000051 | The client dropped large packets. Its stream was accepted with small ones, and the server crashed before a reply could arrive | None. To the client, this equals a crash after the accept |
| `--continuous` 70047, `--wide` 31000255, `--outages` 31000097 | Not reproduced at the start of this work. `--outages` 42000367 was not explained | |

A fresh campaign of 1,020 meshes from seed 43000000 then had no violation, and its longest stall was 2.8 s.

## What remains

- **The code did not shrink.** `routing` has about 7,980 lines against 7,761 before the map and 7,406 in 0.2.1, with 228 constants against 238 and 255.
- **A narrow or policed path that is still the shortest** gives a p99 of 2 to 9. Only a measure of its total load would help.
- **A start of the whole mesh.** `LatencyMapTest` passed 24 of 24 placebo runs 25 s after one, and 10 of 12 after 10 s. The cause was not isolated.
- **Sessions between homes** still depend on a search, because rows have only offices.
- **CPU.** Listing candidates was 36% of the simulator's time in the ramp. A session to a shared office now enumerates every few seconds
  instead of 16 times at its start. The gain was not measured on a quiet machine.
