# Generating paths that degrade

## Problem

When a city's direct paths became narrow under open sessions, the median lookup took 9.6 times its floor and 17% were refused. The same network
scored 1.19 if it started degraded. No generator had found that: `basic` changes no path, `wide` changes one by at most a factor of 2, and
`check_recovery` disturbs access links and never offers a second route.

## Choices

- **A separate generator, in Python.** The other families' seeds keep their meshes, and two simulators get the same file even if
  their own generators differ.
- **Fixed phases, drawn settle time.** Labels and the goodput of each phase need no bookkeeping per seed, and the nodes' timers still meet the
  change at any phase. A transition's label starts 1 s early, or the requests in flight would spoil `before`.
- **The lookups always fit.** They take at most a fifth of the relays' uplinks, so any refusal is the product's. The narrow
  path has 0.3 to 3 times their rate, and at least 2 Mbit/s.
- **A static run as the reference.** The floor ignores capacity, so on a narrow path that is still the shortest it may be
  unattainable, or beaten by a relay: one seed gave 0.78. Taking the lowest floor of all routes would have changed the definition behind every
  earlier figure.

The format could neither police a path nor remove a bottleneck. Restoring a high rate kept the narrow path's few kilobytes of buffer.

## Errors in the metrics

| Error | Effect | Fix |
|---|---|---|
| Requests were deducted from their shortest route even beyond its capacity | The fair total included relay capacity that they needed | The excess takes another route |
| Start and stop times were rounded to at most 64 intervals | 100 consecutive pulls had a goodput ratio of 1.116 and a lowest share of 0.09 | Exact bounds: 0.914 and 0.90 |
| With exact bounds, one request would fill an interval of a millisecond | Avoided | Their rate is averaged over at least 1 s |

We expected a max-min solution per bound to be slow. The report of `studio/restart`, whose pulls all start in the measured interval, takes 0.3 s
instead of 0.2 s, and its fair total moves by 0.2%. That of `studio/degraded` is unchanged.

## Results of 0.2.1

Seeds 1-100, about 4 CPU-seconds each. Cells are the median seed's p99 / floor at its goodput ratio.

| | Seeds | Unchanged | Placebo | Static |
|---|---|---|---|---|
| `before` | 100 | 1.06 at 0.88 | 1.05 at 0.88 | |
| `degrading` | 100 | 6.71 at 0.51 | 6.58 at 0.52 | |
| `degraded` | 100 | 2.93 at 0.70 | 3.49 at 0.73 | 1.12 at 0.84 |
| of which lengthened | 25 | 2.04 at 0.85 | 1.97 at 0.86 | 1.07 at 0.88 |
| narrow, long and lossy | 33 | 4.00 at 0.67 | 3.84 at 0.74 | 1.08 at 0.85 |
| narrow | 18 | 3.41 at 0.50 | 3.52 at 0.61 | 2.05 at 0.80 |
| policed | 24 | 7.51 at 0.57 | 8.08 at 0.61 | 2.58 at 0.80 |
| `recovered` | 100 | 1.26 at 0.86 | 1.29 at 0.86 | 1.26 at 0.86 |
| Seeds with a refusal; with a stall of 3 s | | 19; 2 | 19; 0 | 7; 3 |
| Seeds at 1.3 and 0.85 with neither | | 2 | 1 | 37 |

There are three defects: leaving a degraded path is slow, a narrow or policed path that is still the shortest does harm even from the start, and
the return to a recovered path is slow.

The placebo moves the p99 of `degraded` by over 5% in 47 seeds, and splits `recovered` by 21 to 7. A gain needs a larger margin than that.
