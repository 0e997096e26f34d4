# Uplink shaping and the downlink ceiling

## Problem

Links that share an access link each keep their own small queue in it, and divide it by round trip
and by luck. With many links the queues add up.

## Each part alone

The simulator, seed 1, with `egress_shaping` and `ingress_ceiling` set. A cell is the headline, the
goodput ratio and Jain's index.

| Scenario | Neither | Uplink shaper | Downlink ceiling | Both |
|---|---|---|---|---|
| `churn` | 2.07, 0.92, 0.62 | 2.12, 0.92, 0.62 | 1.48, 0.89, 0.99 | 1.23, 0.89, 0.99 |
| `detour` | 1.17, 0.91, 0.99 | 1.08, 0.91, 1.00 | 1.19, 0.91, 0.99 | 1.08, 0.91, 1.00 |
| `fairness_4` | 1.08, 0.94, 0.89 | 1.08, 0.94, 0.89 | 1.04, 0.93, 1.00 | 1.04, 0.93, 1.00 |
| `fairness_1000` | 1.09, 0.94, 0.51 | 1.09, 0.94, 0.51 | 1.04, 0.93, 1.00 | 1.04, 0.93, 1.00 |
| 40 homes pull from a 40 Mbit/s office | 1.32, 0.91, 0.80 | 1.15, 0.90, 1.00 | 1.32, 0.91, 0.80 | 1.15, 0.90, 1.00 |
| 30 homes push to an office | 1.13, 0.94, 0.94 | 1.13, 0.94, 0.94 | 1.06, 0.93, 1.00 | 1.06, 0.93, 1.00 |

Each covers a case that the other cannot, for 1-2% of goodput, so both are on. They share one
capacity estimator.

## Wrong guesses

| Guess | What happened | Now |
|---|---|---|
| Delay that all links see is the access link's | Links with separate bottlenecks each have a queue. A 1,000 Mbit/s office estimated 100-340, and `detour` fell to 0.79 | A link too slow to have built the queue must see it too, or the delays must coincide |
| A small common delay means a busy link | An error in the base delay looked the same, and the estimate shrank without end | A slowly rising floor is subtracted |
| A new sender can have its fair share at once | The others slow down one round trip later, and the excess queued: `churn` 1.94 | Grant only capacity that has been vacated: 1.26 |
| Constant headroom is enough | Requests from senders without bulk obey no ceiling, and their bursts drained too slowly | Headroom of 1.5-6%, from the interactive load |
