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
homes per relay do not grow with the site. [routing.md](../docs/routing.md#the-latency-map) has the rules.

It replaced the Meridian search, queries that made a neighbour probe a target, the list of useful relays, and the limit of 24
subscribers with its hand-over. A home keeps 6 lasting links to homes instead of up to 20.
