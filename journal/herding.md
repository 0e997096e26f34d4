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

With 1,000 homes the default still has a worse headline than the naive policy with random choice (2.20 against 1.57), and a longer
bulk stall (4.8 s against 2.4 s). The cause was not isolated. One route for sessions below 1.5 Mbit/s is the next thing to try.
