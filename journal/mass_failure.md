# Failover where the remaining routes are narrow

**Problem.** On 6,040 real daemons, a degraded city lost the machine that held its usual relays, and
266 requests took 3-13.9 s. The simulated mass failure had 15 requests of up to 4.4 s. Figures here
are simulated. "Late" counts requests that took over 3 s.

## Reproduction

| Scenario | Mesh | Event |
|---|---|---|
| City | 2 degraded cities of 30 homes with the studio's traffic, 300 other homes in 30 cities, 40 offices of 12 Mbit/s | The 2 cities nearest to each degraded one are killed for good |
| Small city | The same with 120 other homes in 20 cities, so with the limits of a small mesh | The same |
| Near office | 20 homes with 4.8 Mbit/s of lookups, 16 offices behind 2 Mbit/s paths of 250 ms, and one of 50 ms | The only relay city is killed |

City had 881 late requests in 8 seeds, the slowest 15.9 s. A census of the sessions' roles showed the
cause at once: of one city's 1,000 standbys, 727 went through its nearest office. That is the fastest
route without a home, and it is one 2 Mbit/s path. The sessions then stayed, for two reasons. A queue
on the first hop was never a cost, since it might be the node's own downlink. And a home may try one
route per 1.5 s, for 40 sessions.

## Standbys and costs

| Change, cumulative | City, 8 seeds: late; slowest | Small city, 2 seeds | Near office, 4 seeds: small mesh, large mesh |
|---|---|---|---|
| None | 881; 15.9 s | | 134; 9.7 s, 516; 18.3 s |
| The standby to an office of a large mesh is the direct path | 1; 3.1 s | | |
| Trials that promise 25% use the larger budget; a home whose link has failed is not tried | 0; 2.1 s | 67; 6.1 s | |
| Instead of the first change: a node's standbys prefer distinct first hops | | 0; 2.7 s | 43; 6.1 s, 99; 9.4 s |
| Queueing on a first hop under 4 Mbit/s counts four times | | 0; 2.2 s | 0; 2.9 s, 0; 2.0 s |
| A relay in the same city counts as sharing this node's narrow path | | | 0; 2.7 s, 0; 1.8 s |

The distinct first hops at first cost `relay_failure` its headline (2.1-2.8 on 8 of 12 seeds, against
1.1): the sessions of the directory claimed the second relay, and the application's got the slow direct
path. Now only a session that an application has used claims one. With "used in the last 6 s", Small city
had 56 requests over 1 s in 4 seeds, against 22.

The first City row ran 4 s longer than the others. The direct path as standby was the simplest rule,
but a mesh of 220 nodes failed in the same way, and there a fast standby matters (`relay_failure`).
Distinct first hops cover both: a node with one session behaves as before.

Wrong guesses: that the standbys failed together with the route, that the candidates were not diverse
enough, and that the search budget was too small. The homes of other cities were already known. None
of the three was changed.

## What filled the paths

With 5 cities killed for each degraded one (3 in Small city), three of about 30 runs still had
one request of 3.1-3.2 s. Counting one path's packets by type showed three loads that fed themselves.

| Load on a 2 Mbit/s path | Cause | Change |
|---|---|---|
| 1.8 Mbit/s of bulk behind a full FIFO, also before any failure | Three or four links took each other for TCP. `CompetingRate` held 56% of the path for each, and `PreventStarvation` 50% | 15% on a path under 3 Mbit/s |
| 1.1 Mbit/s of MTU probes | Three lost packets in a row start seven full-size probes | Not behind 50 ms of queue |
| 2.2 Mbit/s of circuit probes | The queue put every circuit in doubt, and each probe and answer had copies | No copies behind 50 ms of queue |

| Cumulative; 4 seeds each of City and Small city | Over 1 s | Over 2 s | Late | Longest bulk stall |
|---|---|---|---|---|
| Before | 152 | 7 | 1 | 2.4 s |
| `CompetingRate` and MTU probes | 113 | 7 | 0 | 2.8 s |
| Copies at once, and no trials, when the first hop is silent; more trials at a time (not kept) | 77 | 5 | 1 | 2.5 s |
| No copies of probes | 72 | 0 | 0 | 2.8 s |
| A route that saves 25% replaces a fallback without the switch delay | 67 | 1 | 0 | 2.3 s |
| `PreventStarvation` | 57 | 2 | 0 | 2.5 s |

These seeds also guided the changes, and the counts over 2 s are too small to rank them. Before the last
row, Near office in a small mesh had gone from 43 to 138 requests over 1 s in 8 other seeds, with none
late; the cause was not isolated. 120 generated scenarios (8301-8420) did not change: median 1.19 at 0.89.

Three pulls alone on such a path, at 400 ms, kept requests 197 ms above their floor at p95 (median of
12 seeds). `CompetingRate` alone changed nothing there, and with `PreventStarvation` it is 25 ms. The
price is that bulk gets 15% of a link under 3 Mbit/s beside real TCP. The floor of `PreventStarvation`
may sustain itself on a wider shared path too; that was not examined.

## Padded probes

Near office in a small mesh later stalled for 3.0-3.4 s in 5 of 60 seeds. In seed 33 the offices sent up
to 62 Mbit/s for 4.8 Mbit/s of replies, and 27 Mbit/s of it were padded probes and their copies. The
circuit through the dead relay had lost large packets, so every trial of its session had to pass one
too. A new circuit now inherits that requirement only while its session has no working circuit.

| Change, each alone | Seeds | Longest stall: median, maximum |
|---|---|---|
| None | 60 | 2.19, 3.37 s |
| A long queue limits redundancy on a competing link too (not kept) | 16 | 1.75, 2.57 s |
| No redundancy behind 50 ms of queue on any hop (not kept) | 16 | 1.93, 2.92 s |
| No copies of padded probes (not kept) | 16 | 1.01, 2.16 s |
| New circuits are padded only during a stall | 16 | 0.91, 1.50 s |

All four together gave 0.87 and 1.01 s. With the kept change, the 60 seeds gave 0.99 and 1.50 s.

## The stall after a pause

[The promise check](promise_check.md) saw 250 waiting requests stall for 3.7 s after a home had been
paused. Its mesh in the fault simulator, with the requests opened at the resume, violated a limit in 10
of 160 seeds, with stalls of up to 5.1 s. Stale packets played no part. In every case the burst of 2.5 MB
went through the other home, which relays 4 Mbit/s beside its owner's transfers, and routing needed 3 s
or more to leave it.

| Change, cumulative | Seeds with a violation | Longest stall |
|---|---|---|
| The standby takes interactive data while the window of a circuit through a home is full | 0 | 2.4 s |
| A repeated handshake gives each circuit its round trip again, so the first answer does not win | 0 | 2.0 s |

A faster reaction in routing was considered and not built: the opener sees only the delivered rate,
whereas the sender sees its backlog at once.

## Restart of the busiest office

`studio/restart`: requests that start more than 3 s after the restart and fail.

| Change, cumulative | 10 us per datagram | 14 us | 20 us |
|---|---|---|---|
| Before | 1,338 | | |
| [Handshakes on other threads](cpu.md) | 0 | 2,489 | 19,821; no recovery |
| The two changes below | | 0 | Not run |

- Each home sent about 20 circuit probes to the office. It learned of the overload only from the first
  packet of the new link, which took a second. A peer that has lost a link now counts as overloaded
  until that packet. At quarter scale and 56 us, that alone took the probes from 4,400 to under 1,300 a
  second, and the last refusals from 6 s after the restart to 4 s.
- The office starts with 128 saved records and reported that count, so for a second it and its homes
  used the limits of a small mesh. It now reports the other offices' count for a minute.

Delaying the races of silent sessions by 1 s gained 13% fewer failures at quarter scale and was not
kept. Reconnecting idle links later was not built: the link layer would have to know which packets a
stream waits for, and the sessions' timeouts would send the same load through relays.

## Still open

A relay that degrades without failing is left slowly. In `relay_failure` with 30% loss on the first
hop, requests stay for 9 s at up to 3.3 times their floor. When its uplink falls to 5 Mbit/s, sessions
leave at once and return after 7 s, and the slowest request takes 2.3 s. A failed route also still counts
among a pull's routes for 30 s, and after a mass failure the lowest share is 0.1-0.4 for seconds.
