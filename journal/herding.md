# Herding

**Problem.** Sessions that choose relays from the same stale reports move together. The relay that they leave falls idle, looks
best, and draws them back.

**Experiment.** `bench/scenarios/routing/herd_1000.toml`, in the simulator, seed 1, one run per policy. 1,000 homes start pulling
in one second through six offices of 100-200 Mbit/s. The fastest is killed at 22 s and restarted at 42 s. The naive policy polls
the relays' load every 4 s, and at the next poll moves to the one that had the most spare capacity.

"Variation" is the worst coefficient of variation of a relay's 1 s throughput, in the windows that start 10 s after each of the
three events. "Late" leaves out the first window.

| Policy | Variation | Late | Goodput ratio | Lowest share | Jain | Headline |
|---|---|---|---|---|---|---|
| Naive | 0.72 | 0.72 | 0.68 | 0.23 | 0.63 | 2.76 |
| + random timers | 0.32 | 0.32 | 0.76 | 0.34 | 0.65 | 1.67 |
| + hysteresis (1.5x, and a random hold-down) | 1.48 | 0.06 | 0.74 | 0.22 | 0.43 | 1.89 |
| + a fresh probe of its own | 0.30 | 0.02 | 0.81 | 0.36 | 0.41 | 1.86 |
| + admission (the relay counts requests as load) | 0.10 | 0.07 | 0.82 | 0.36 | 0.36 | 1.69 |
| + random choice, weighted by spare capacity | 0.03 | 0.03 | 0.80 | 0.68 | 1.00 | 1.57 |
| Default | 0.03 | 0.02 | 0.83 | 0.72 | 0.99 | 2.20 |

![Throughput of each relay under each policy](herding.svg)

- Random choice is the one remedy that is enough alone.
- Hysteresis, probes and admission stop the oscillation by freezing whatever the first synchronized move produced. Every relay is then full
  and looks steady, while Jain's index is 0.4. Throughput variation alone does not show that a policy works.
- Random timers do not stop the oscillation, because the reports are still stale.

The default has all five, and multipath. Its coupled weights move load between a session's routes without any route change.

## Splitting slow sessions

At first every session used five routes, here about 0.15 Mbit/s each, where a link's rate controller sees only a few packets per
round trip. A session now gets one route per 1.5 Mbit/s, at least two, and replaces its slowest instead of adding more.

| 200 homes, relays a fifth as fast | Headline | Goodput ratio | Jain |
|---|---|---|---|
| Five routes | 2.28 | 0.80 | 0.94 |
| Two routes, with replacement | 1.51 | 0.82 | 0.98 |

With 1,000 homes that default still had a worse headline than the naive policy with random choice (2.20 against 1.57), and a longer
bulk stall (4.8 s against 2.4 s).

## Surveys instead of blind trials

In a large mesh that planner added the direct path to every session, here 5 Mbit/s for 125 homes, and offices only one at a
time, on trial, from reports up to two minutes old. It now asks a sample of relays for their load before it nominates any
([route_selection.md](route_selection.md#bulk-routes-from-fair-rates)), and the direct path comes after offices with spare capacity.

| 252 homes, relays a quarter as fast, only the planner changed | Headline | Goodput ratio | Lowest share | Longest stall |
|---|---|---|---|---|
| Trials | 2.37 | 0.84 | 0.43 | 2.9 s |
| Surveys | 1.53 | 0.84 | 0.65 | 2.2 s |

That headline is a poor measure: four later runs gave 1.8 to 2.3. In a run of 35 s, the requests of the one second after the kill
decide the 99th percentile. They wait 100 to 230 ms for a timeout, and in all but two other seconds the p99 was under 1.3.

| 1,000 homes, with the congestion control and failover of f333638 | Variation | Headline | Goodput ratio | Lowest share | Jain | Longest stall |
|---|---|---|---|---|---|---|
| Naive | 0.60 | 2.07 | 0.75 | 0.27 | 0.32 | 2.5 s |
| Default | 0.02 | 1.24 | 0.83 | 0.71 | 0.997 | 1.5 s |

Every relay is within 10% of its capacity 3 s after the start, and the restarted one 2 s after its return. Sessions at 0.75 Mbit/s
send many acknowledgments per byte, which take 4-5% of a relay; that and the relays' headroom keep the goodput ratio under 0.85.

## Acknowledgments of slow sessions

A circuit of 0.4 Mbit/s sends a packet every 30 ms, and the receiver holds an acknowledgment for 20 ms, so there was nearly one
for each packet. 250 homes with relays a quarter as fast, 3 seeds:

| Option | Goodput ratio | Lowest share |
|---|---|---|
| Before | 0.82-0.83 | 0.73-0.75 |
| Probes every 2 s, so that packets grow from 1,200 bytes at once instead of after 20 s. In all later rows too | 0.83 | 0.71-0.78 |
| One route below 1.2 Mbit/s | 0.85 | 0.42-0.62 |
| Every bulk acknowledgment waits 60 ms | 0.84-0.85 | 0.67-0.73 |
| That, and every link report 64 ms | 0.86-0.87 | 0.74-0.77 |
| The sender asks for both delays on packets that are 8 ms apart | 0.86 | 0.77-0.81 |
| It does so once the circuit has been under 2 Mbit/s for 3 s (chosen) | 0.85-0.86 | 0.77-0.81 |

A later acknowledgment alone gains little, because the link's report then leaves in a packet of its own. Global delays would slow
every controller's feedback. The rule of 8 ms also caught circuits that ramp up after a failover, and two fault tests failed with
stalls of 1.0 and 1.35 s. With 1,000 homes the goodput ratio went from 0.838 to 0.860, at a headline of 1.27 (1.22 before).
