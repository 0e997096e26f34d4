# Collapses after a degradation, and what routing can lose

All figures are simulated. "1.2 at 0.87" is the geometric mean of the seeds' p99 of T / floor, each capped at 10, at their mean goodput ratio. "Before" is cca189dd.

## The problem

Only 12 of 60 [generated degradations](degrading_paths.md) met 1.3 at 0.85, seed 9046 had 52 refusals, and `herd` missed its goodput in one real run of three.
Seed 9046 has no refusal after any change of timing. So refusals were sought in 40 *hard* seeds: the first from 20000 with at most five homes, a long round trip, over
40 requests a second from each, and a path that narrows to under 60% of that.

## Causes

| Symptom | Cause | Change | Effect alone |
|---|---|---|---|
| `herd`: all four relays dip together | Among over 12 links, the uplink's model ignored the lowest third. Dozens of links behind the 20 Mbit/s path thus outvoted the relays' links, which had 95% of the packets, and the office cut its 310 Mbit/s to 140 | The quantile applies only if most packets met a queue | With the deletions below, seeds 1-6 have 0.90 each instead of 0.84-0.90, and a relay's variation is at most 0.02 instead of 0.17 |
| Seed 20845: 1,800 refusals beside an idle standby | Copies filled the standby's window, and an acknowledgment woke a circuit only for stream data. The stuck copy reported a wait of seconds, so the standby lost every comparison | Copies wake it too | No refusal |
| Seed 21796: 1,000 refusals while bulk took the relay | The home took the path's overflow for an overload of its downlink, which excuses all loss | A limit under 40% of the downlink's recent capacity excuses nothing | 3 refusals, in a form that excused no limit of the node. That form failed `EightLongPath` |
| Tens of refusals in the second of the change | The opener's streams wait for 1.2 s, but the responder refused after 0.7 s, and its limit outlived the route | 1.8 s if the session has another circuit; the opener also waits after the penalty | Four seeds fell from 167 refusals to 44; three others kept their 142 |
| Seed 9004: 25 of 140 Mbit/s for 20 s | For 5 s a longer path looks like a queue to its circuit, which closed it to bulk for 2 minutes | Only the hops' queues count | 0.15 to 0.75, in a batch with other changes |
| A relayed pull needs 5 s to reach its rate | Probes ran out of data, and each hop then waited 2 s at a fifth of its bandwidth | A link that has never met a queue resumes its startup once without that wait | Within the noise: 0.773 to 0.795 on seeds 9001-9036 in three forms, against 0.747, of which seed 9004 is 0.017 |

Resuming any number of times let `shapers/repeated` overshoot, at 6.9, and kept a link without probes from accelerating.

## Result

| Seeds 12001-12060, unseen | Degraded | Recovered | Seeds at 1.3; at 0.85; at both without a refusal | Refusals |
|---|---|---|---|---|
| Before | 1.36 at 0.793 | 1.34 at 0.821 | 42; 16; 11 | 626, in seed 12034 |
| After | 1.29 at 0.789 | 1.32 at 0.832 | 42; 16; 12 | 13, in the same seed |

**The collapse is gone, and the typical seed has not changed.** No placebo ran beside this pair, and none of it ran on real daemons. The miss of `relay_failure` did not occur in the simulator.

**What stands in the way** is the goodput. In the traces of seeds 9001, 9008, 9023, 9024 and 9030, bulk needs 5 to 10 s of the 15 to fill the new routes, and `degraded` starts after 3.
The planner waits for a level rate and then for a trial of 3 to 5 s, and the downlink grants a new sender only what the others have vacated. Even before the change the mean is only 0.885.

| Tried on seeds 9001-9036, where a mean varies by about 0.01 | Result |
|---|---|
| A link that is far below its receiver's limit declares no demand | 0.791, beside 0.795 without it |
| Bulk keeps its route when requests change theirs; no wait for a level rate after a penalty; a home relays while its owner uses 5% of it | Together 0.771 against 0.772, and the owners' p99 rose from 1.10 to 1.12 |
| An office costs the time of a message on its link, as a home does | In a batch that gave 1.41 at 0.764 against 1.37 at 0.747 |
| A budget of one search per 3 s for sessions to homes | In a release to 180 homes, 53 links a home instead of 60. Not kept, because readers now search for no relays |

## Ablation

Each rule got a switch, and they were turned off in groups.

| Deleted | With it; without it |
|---|---|
| Probable duplicates of the direct path | `shared_core`, 12 seeds: 1.17 at 0.883, lowest share 0.63; 1.13 at 0.880, 0.62 |
| A node's confirmed bottleneck | `churn`, 16 seeds: 1.21 at 0.878; the same |
| The penalty for heavy loss on a route of bulk | `routing/lossy_relay`, 2 seeds: 2.6 at 0.63; 2.2 at 0.64 |
| [`nearest_last_hop`](nearest_last_hop.md) | It was off, and had not beaten a placebo |

| Kept | Without it |
|---|---|
| Shedding, and refusing a route that queues | Goodput is the same, but the longest stall is longer: 1.4 instead of 0.9 s in `studio/degraded` at scale 0.04, and 1.8 instead of 1.6 s in `herd_1000` at 0.2; 3 seeds each |
| Leaving a saturated office | `home_relay_churn`, 6 seeds: 0.810 instead of 0.815, as [once before](relay_churn.md) |
| The cost of a narrow link's queue, with the penalty for being outrun | Seven tests of a city's failover fail |
| Common loss, lost routes, claims of standbys and the weights of the randomization, as a group | Three further tests fail |
| Reservations | No measured loss, but the naive policy's `admission` remedy needs them |

**The aim for the size is missed.** Counted as in [estimator_ablation.md](estimator_ablation.md), without `comparison/`:

| Lines; constants | 0.2.1 | Before | 93f16561 |
|---|---|---|---|
| `routing` | 7,250; 255 | 8,097; 228 | 7,933; 224 |
| `congestion` | 7,338; 475 | 7,333; 472 | 7,577; 492 |

The earlier figure of 7,406 included `comparison/`. Deleting every rule of the second table would save about 300 more lines. `congestion` grew mostly by long turns towards a busy receiver and the uplink's conservative mode.

## Two tests

| Test | Finding |
|---|---|
| `RequestsOnALinkDoNotCount…` | Sampled for 56 s, 0.2.1 exceeds the capacity at 18 of 560 instants, by up to 0.84%, and the present code at 19, by up to 0.50%. The old single sample fell between two probes. The test now bounds the peak at 0.7% and the instants at 5% |
| The membership fuzzer's round trip | Sound. `ToString()` serves messages, and has no port by design. The invariant still compares the names, but no longer says anything about the port |
