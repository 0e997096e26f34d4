# An office's uplink limit stayed far above a dropped rate

**Found by** CI, in which `test_lookups_recover_from_a_tenfold_drop_of_the_office_rate` had a p95 ratio of 2.51 (limit 2),
and by other seeds of that scenario: 30 homes pull from an office whose rate drops from 100 to 10 Mbit/s.

**Symptom.** About 10 s after the drop, the links' rates rose together and built a second queue of 140 to 540 ms.

**Causes.** A trace of `AccessLinkModel` showed three ways in which the limit came to exceed the capacity.

1. `StartCruise` raises an aggregate's capacity to the rate of queued trains. That is one link's average, and each of many links
   sends few trains, so it still included the earlier rate: 17.9 replaced a measured 10.0 Mbit/s.
2. Behind a shaper, the end of the long drain measured only 6 to 9.4 Mbit/s, so startup resumed. The limit then doubled every second
   although the links sent about 10 Mbit/s, and had reached 137 to 780 Mbit/s when their rates rose.
3. In that startup, replies that coincided in one window passed the shaper at 32 Mbit/s, which became the capacity.

**Fix.** All three rules apply only among many links, after an own queue.

1. The rate of `QueueRateMeter`, which covers all links, replaces a queued rate that is over 25% higher.
2. The uplink's limit grows only while it is binding.
3. That limit bounds the capacity with which the next drain starts.

| Seeds with a p95 ratio over 2, without and with shapers | Seeds 1-48 | Fresh seeds 49-112 | Worst fresh seed |
|---|---|---|---|
| b1dd1478 | | 4, 1 | 8.6 |
| Before | at least 1, 4 | 4, 3 | 7.7 |
| Rule 1 | 0, 4 | | |
| Rules 1 and 2 | 0, 1 | | |
| All three | 0, 0 | 0, 0 | under 2 |

Mean goodput on the fresh seeds is unchanged, at 32.2 and 32.65 Mbit/s. Seeds 1-48 with shapers had no miss in b1dd1478, which
suggested a regression. The fresh seeds show such misses there too, and no single commit was identified.

`simulator.check_recovery 1-160` has 19 misses, against 20 before and 16 in b1dd1478. Its case 69, a drop to 5 Mbit/s under 149 pulls,
fails streams in each of 12 seeds, in all three versions.

**Tried.** Skipping the rule of `StartCruise` among many links gave ratios of 3.0 to 4.4, because it usefully corrects
measurements of 6.4 to 9.4 Mbit/s. Applying it after every long drain left one seed at 2.1. Stopping the limit's growth at
1.5 times the mean rate, instead of rule 2, left one more seed at 2.4.

**Cost.** For 30 s after an own queue, new bulk starts from the last tested limit and doubles every second. This was not measured.

**Remaining.** In `kProbe`, the rate behind a shaper can still grow to 1.5 times the capacity without being binding.

**Tests.** The test above, and `test_uplink_limit_stays_near_a_dropped_shaper_rate`.
