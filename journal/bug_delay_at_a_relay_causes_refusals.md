# A delay at a relay was taken for an overload (mostly fixed)

**Found by** a simulated check of [the fix for overloaded relays](bug_many_homes_overload_one_relay.md), which introduced most of it.

**Symptom.** 20 or 60 homes offer a quarter of their relay's rate, and up to 2,200 of about 4,500 requests are refused.

| Runs with refusals, of lookups or uploads | Before | Now |
|---|---|---|
| The relay's round trip to the office rises by 100 or 400 ms | 16 of 32 | 0 of 48 |
| TCP fills the relay's uplink or downlink, with a buffer of 100 ms | 11 of 16 | 0 of 24 |
| TCP fills its downlink of 30 Mbit/s, with a buffer of 300 ms | 8 of 12 | 2 of 12 |

In 0.2.0, requests failed in 0 of 32, 10 of 16 and 6 of 12 of these runs.

| Cause | Fix |
|---|---|
| Behind any delay of 25 ms, a link slowed requests to a quarter of its bandwidth, so a real backlog formed | Not while the delay is constant or the link competes, unless the queue is the node's own |
| Beside TCP, trains read low, and the rule for an incast beside bulk applied without any bulk | It needs bulk |
| A downlink's queue was computed from 1.6 s of arrivals and a service rate of the last 60 ms | Only arrivals since it was last empty count |
| A relay's chance incast made the whole delay of the next hop an incast | Most of the delay must precede that hop |

**Tried without gain.** Following the relay's report window by window, and requiring a longer busy period behind a longer queue.

**Test.** `test_longer_path_to_a_relay_causes_no_refusal` and `test_cross_traffic_at_a_relay_causes_no_refusal`.

**Cost.** Requests that exceed a link can take more of it from another program before they are refused.

**Still open.** The last row, with 119 and 139 refusals: `test_deep_queue_of_cross_traffic_causes_no_refusal` is an expected failure.
In 24 seeds of lookups beside TCP in the downlink's buffer of 100 ms, two more had 308 and 452 refusals.
