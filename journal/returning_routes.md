# When to return to a route, and bulk after a degradation

Figures are simulated. "1.2 at 0.87" is the geometric mean of the seeds' p99 of T / floor, each capped at 10, at their mean goodput ratio.

## The problem

`region_degrades` met its target, but only 10 of the [generated degradations](degrading_paths.md) 7001-7060 reached 1.3 at 0.85. Eighteen
missed the latency, and 46 the goodput. Traces of eight latency misses and nine goodput misses showed these classes.

| Class | Seeds | Evidence |
|---|---|---|
| Sessions return to a shared narrow or policed path | 7012, 7016, 7043 | All had left within 2 s. From 3 s later each passed its mirror, and together they overloaded the path again |
| They move to another relay behind the same path | 7002 | Six of ten did within a second. The penalty was on one relay's hop |
| A policer fails the circuit, which returns without a test | 7003, 7051 | Up to 16 returns a second. A failure had no penalty if a home replaced the route |
| The good relay is taken for a home of the own city | 7058 | Its cost of 70 ms became 134, by half of the direct path's *new* round trip. Stale estimates also held its quota |
| Sessions with one request in 3 s | 7045 | Each learns of the change from its own slow request. Not fixed |
| Bulk adds one route per trial, offices first | 7055 | The other office shared the narrow path, and the first idle home came after 6 s |
| A trial from before the change excludes a relay | 7046 | A home that had gained nothing beside a full link stayed closed for 2 minutes |
| A trial is judged against the rate before the drop | A pull alone | It rose from 4.8 to 23.5 Mbit/s, and failed against a mean of 28.4 |
| Several full paths pass for the home's link | 7041, 7046 | Its capacity read 55 of 84 Mbit/s. Not fixed |

**Is there room?** The generator gives the lookups room on the relays, so no latency miss lacks a route. The goodput's fair total is the
maximum flow over all relays and degraded paths. No oracle router was built. The nearest reference is the same mesh degraded from its start: in a
version that was not kept, 42 of 100 reached 0.85 that way, against 19 after a change. So about half of the goodput misses are no matter of reacting.

## The rule for returning

No test by one session shows what the others will add. So the return is a ski rental, like the departure: a session tests the route once its detour has cost as
much as a relapse would, which is taken as 3 s of the penalty. A large gain returns at once, and a gain of 15 ms beside a penalty of 300 ms after
about 40 s, the limit. This makes relapses rarer and does not end them. The degraded phase lasts 15 s, so it shows the rule at its best.

The present route's own excess delay counts as part of the detour. Without that, a dip of the own uplink, which is charged to the route, kept
the session away after it had ended (`DipOfAnAccessLinkCausesNoDetour`).

## What each change gains

Seeds 8001-8064, which diagnosed nothing. The placebo is `--wakeup-us 1`.

| Variant | Degraded | Recovered | Seeds at 1.3; at 0.85; at both |
|---|---|---|---|
| Before | 1.46 at 0.752 | 1.28 at 0.821 | 42; 12; 8 |
| **All changes** | **1.29 at 0.793** | 1.30 at 0.821 | 47; 15; 10 |
| Their placebo | 1.29 at 0.794 | 1.29 at 0.824 | 47; 15; 11 |
| Without the wait | 1.38 at 0.781 | 1.27 at 0.804 | 44; 13; 8 |
| Without half a penalty for the site's other relays | 1.35 at 0.791 | 1.30 at 0.822 | 45; 16; 11 |
| Without a penalty for a failure with loss, which replaces that half of a round trip | 1.33 at 0.793 | 1.30 at 0.823 | 46; 16; 12 |
| Without freeing a measured route's part of the quota | 1.31 at 0.796 | 1.29 at 0.817 | 47; 16; 11 |
| Without adding all homes together | 1.27 at 0.782 | 1.29 at 0.827 | 45; 18; 11 |
| With the exclusion after a failed trial | 1.30 at 0.778 | 1.29 at 0.831 | 49; 14; 10 |
| Without the last second's rate after a drop | 1.28 at 0.785 | 1.29 at 0.823 | 50; 16; 13 |
| With penalized routes as bulk's last resort (now deleted) | 1.30 at 0.790 | 1.30 at 0.814 | 47; 15; 9 |

The placebo had 16 refusals in one seed, and one stall of 3 s. The other rows had neither. The count of seeds that meet both targets has hardly moved: the
tail is shorter, and the goodput stays under 0.85.

| Scenario, mean of 1 to 4 seeds; the worst label | Before | All changes |
|---|---|---|
| `studio/degraded`, scale 0.04 | 1.28 at 0.874 | 1.29 at 0.878 |
| `studio/mass_failure`, the same; its lowest share | 1.51 at 0.864; 0.72 | 1.51 at 0.859; 0.58 |
| `studio/all_pull`, the same | 1.07 at 0.890 | 1.07 at 0.891 |
| `herd` | 1.14 at 0.865 | 1.13 at 0.869 |
| `shared_core_branch` | 1.24 at 0.863 | 1.18 at 0.867 |
| `churn` | 1.20 at 0.874 | 1.20 at 0.874 |
| `routing/relay_churn` | 1.83 at 0.856 | 1.11 at 0.857 |
| `routing/lossy_relay`, with the second of the change | 2.16 at 0.630 | 2.57 at 0.633 |

## What was kept

Three of those changes are not in: the penalty for a failure with loss, the freed quota, and the deletion of the narrow path's cost in the last table. With them, two of the
five seeds of `CityFailoverSeedTest` stalled for 3.0 to 5.0 s, although all five had passed with them on an earlier base. They were removed together, because each
could send more sessions through the homes of a city whose paths are full, and they gained least. Which of them was the cause, if any, was not established.

What remains gains less than the tables above show. Seeds 9001-9060, one run each, both with the faster ramps of relayed links:

| | Degraded | Recovered | Seeds at 1.3; at 0.85; at both | Refusals |
|---|---|---|---|---|
| Before | 1.49 at 0.758 | 1.25 at 0.821 | 37; 10; 9 | None |
| Kept | 1.44 at 0.767 | 1.30 at 0.819 | 36; 15; 12 | 52, all in seed 9046 |

Seven seeds have a p99 that is lower by a factor of 1.2, and four a higher one. No placebo ran beside this pair, and the refusals were not traced. The tests show
that each rule removes its class, but this distribution does not establish a gain. The slower return costs 0.05 after the recovery.

## What failed

| Attempt | Result |
|---|---|
| A site is the relays that are equally far from this node | Two cities at 19 and 20 ms shared a penalty, and sessions took a path of 2.2 times the floor (7004, 7021, 7042). Their rows must agree too |
| Discard any drop of the access link's capacity over 10% at a penalty | Added for seed 7041. No figure of the 64 seeds changed |
| Bulk stays on a penalized route | 1.30 at 0.790, with 15 refusals |
| One more trial when a full link carries under half of its confirmed rate | Two of 16 placebos of a pull beside four idle homes missed 50 Mbit/s, against one of eight |

## What the code can lose

The aim was fewer lines than the 7,406 of 0.2.1. It has about 8,000, with 225 constants against 259.

| Removed | Result | Deleted |
|---|---|---|
| The cost of a path of 4 to 16 Mbit/s, and looking past a collocated relay for it | 1.29 at 0.792, but see above | No |
| Recognizing the homes of the own city beyond 10 ms, and the new search at a degradation (56 lines) | 1.51 at 0.766, 78 refusals. On seeds 9001-9100, 1.75 at 0.749, against 1.73 at 0.735 before all changes | No |
| Together: lost routes, the queue's cost and its penalty, probes of reported and of the peer's neighbours, stall notices, claims of standbys | Nine routing tests fail that pass with the next row alone | No |
| Together: shedding, confirmed bottlenecks, probable duplicates, reservations, leaving a saturated office, the rules for common and heavy loss, and fourteen smaller ones | Of the ten tests that failed with all removed, two fail. But [route_selection.md](route_selection.md), [herding.md](herding.md) and [relay_churn.md](relay_churn.md) measured the gains of the first four, and none was ablated again at scale | No |

The last row is about 450 lines by estimate, so even that would not reach the aim. It also shows that those mechanisms have no regression test.
