# Bulk streams that stall on working routes

## Problem

On real daemons with 5 and 8 Mbit/s homes, a pull made no progress for 4.03 s after its office's outage had ended,
while the session's requests resumed in 0.7 s. No simulated campaign kept relays failing during an endpoint's
outage. `vantage-fault-sim --continuous` does, and showed stalls of up to 2.8 s with working circuits.

Following the one missing packet of each stream gave several causes. After an outage, hops run at 0.1-0.5 Mbit/s.

| Seed | The packet that blocked the stream |
|---|---|
| 106 | Was a large message's, on a circuit that the session had left. Only bulk timed out by age |
| 4, 212, 347 | Was lost too early to be expedited. In the last two, the loss of its retransmission took 1.6-1.8 s to detect |
| 244, 379 | Waited in the sender for 2 s |

## Options

Seeds 200-439, by each seed's longest stall. The median is 1.25 s in every row.

| Option | p90 | p99 | Maximum |
|---|---|---|---|
| Before | 1.63 s | 2.46 s | 2.81 s |
| One fix per cause: large messages time out by age; that age is at most 1 s beyond the round trip; each acknowledgment may expedite | 1.64 | 2.04 | 2.63 |
| The first of those, and a timer on the stream's progress (chosen) | 1.52 | 1.78 | 2.00 |

The timer does not depend on why the packet is missing. It also gives a stream that is merely starved 900 bytes
a second, so a short longest stall does not show that bulk has its share; the lowest share does.

Eight benchmark scenarios on two seeds each kept their latency ratio within 0.05, and lost at most 0.005 of
goodput ratio.
