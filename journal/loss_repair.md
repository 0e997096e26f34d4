# Repairing interactive loss

## Problem

At 2% loss, 17% of nine-packet exchanges lose a packet. The 99th percentile is then a retransmitted
request, at twice the floor or more, however empty the queues are.

## Options

The simulator, seed 1. A cell is the headline at the goodput ratio. "Two relays" is
`relay_failure` without its failures: loss on every hop, and a second route of nearly the same delay.

| Repair | `head_of_line` | The same, bursty | Two relays | The same, bursty |
|---|---|---|---|---|
| Retransmission alone | 2.23 at 0.92 | 2.22 at 0.92 | 2.53 at 0.91 | 2.64 at 0.91 |
| Hop by hop (`hop_repair`) | 2.12 at 0.92 | 2.14 at 0.92 | 1.59 at 0.92 | 2.04 at 0.91 |
| A copy on the standby (`standby_copy`) | 2.23 at 0.92 | 2.22 at 0.92 | 1.09 at 0.89 | 1.61 at 0.88 |
| **Erasure coding (default)** | 1.04 at 0.89 | 1.08 at 0.82 | 1.08 at 0.91 | 1.08 (2.10 before the last fix below) |

Hop-by-hop repair still costs a round trip of one hop, which on a direct route is all of it. A copy
needs a second route that is as fast. Erasure coding works everywhere, and costs 0.5-3% of the link,
or 10% under bursty loss with a heavy request load. A copy on the standby is used only while a circuit
is in doubt.

## Wrong guesses

- **A residual loss of 1% is enough for p99.** A request has two directions, and the estimate is noisy,
  so the percentile sat on the edge. Blocks aim at 0.3% and single packets at 0.1%.
- **A copy on the standby is harmless.** Copies provoked acknowledgments that were copied in turn, and
  `slow_link` fell to a goodput ratio of 0.67.
- **A timeout may resend the whole flight.** A spurious one doubled the load that had caused it.
- **A link's own losses show how bursty its path is.** A burst is shared with other links' packets, so
  paced bulk sees mostly single losses, while a flight sent back to back loses a run. Measuring the
  continuation only on adjacent packets took the bursty two-relay case from 2.10 to 1.08.
- **Copies on the standby are coded like any flight.** They arrived one at a time, and each closed a block
  of its own: one copied reply took 30 packets, and overflowed the downlink. The block now stays open
  while the other circuit has data.

## A lower residual loss

`head_of_line` had a p99.9 of 1.08 in a measurement of 0.1.0, and later 2.09. That was no regression. About 0.15%
of its requests need a retransmission, so the percentile is either value by chance: in the simulator, 4 of
8 labels have 2.1 with 0.1.0, and 3 of 8 at 6d83e71.

| Residual loss of 0.03% | `head_of_line`: p99.9 at goodput ratio | `shared_core`: goodput ratio |
|---|---|---|
| Nowhere | 1.04 or 2.1 at 0.875 | 0.886 |
| Where the trains' rate times the round trip is 600 KB | 1.08 at 0.863 | 0.877 |
| The same for the link's own rate | Real daemons on a busy machine: 1.10-1.32 on five of six labels, at 0.838-0.856 | 0.885 |
| **And only under 7% of interactive load** | As without, at 0.878 | |

The targets are a goodput ratio of 0.85 and a p99.9 of 2.3, so `head_of_line` cannot afford the third repair
packet. `long_haul` can: its mean p99.9 falls from 1.40 to 1.16 at the same goodput.

At 0.15%, a run of 200 requests has its p99 at two round trips with a probability of 0.4%, one of 199
with 4%, and one of 99, whose p99 is its maximum, with 14%. These follow from the binomial distribution.

## Hop repair beside erasure coding, and the cost of a repair packet

Even without bulk, 27 of 700 generated meshes missed P4's limit for requests that lose a packet. [The measurements](remaining_p4_misses.md#a-second-attempt) led to two changes.

- **Links resend the lost interactive packets of relayed circuits.** On a direct route the link's report is no faster than the acknowledgment, so both would resend.
  Repairing any loss hid a hop that lost 30% from routing, in 6 of 6 placebos, so a link now stops beyond 8%.
  The first version resent past the relay's `max_rate_mbit` and quota, because the link sends without a `RelayQueue`. Both paths now charge through
  `RelayResources`. A resend that the cap forbids is dropped, not queued: the endpoints' own recovery is then no slower.
- **The residual loss is a fifth of a packet's size over the bandwidth-delay product**, within 0.02-0.3%, which replaces the two thresholds above. `wireless` loses 0.01 of goodput ratio. `head_of_line` was recorded as gaining that much, but loses 0.014 (below).
  With the assumed loss of a new link it added packets to a CPU overload (5 of 6 placebos refused late, against 1), so it applies only to measured loss.

## More redundancy made the tail worse

Beside 0.2.1 on real daemons, seeds 9301-9303, `head_of_line` had a goodput ratio of 0.869-0.871 against 0.877-0.879, in spite of the shorter headers, and one p99 of 2.06
against 1.05. The simulator agreed, on seeds 9401-9448:

| Version | Seeds with a p99 over 1.2 | Goodput ratio |
|---|---|---|
| Before the shorter headers; with them | 2; 1 | 0.878; 0.884 |
| 34180ce3, before the residual loss by cost | 0 | 0.884 |
| By cost | 14 | 0.870 |
| The same without hop repair, the first suspect | 8 | 0.870 |
| By cost for repair packets only; for copies only | 2; 17 | 0.870; 0.884 |
| By cost, and only under 7% of interactive load | 23 | 0.884 |
| By cost, with at most one copy while the budget is under half full | 0 | 0.870 |
| **Both of the last two** | **0** | **0.884** |
| The thresholds of 0.2.1 again | 0 | 0.884 |

The two symptoms have separate causes. The goodput goes to a third repair packet. The tail comes from the requests: they now asked for a second copy, the link's budget for
copies did not cover that, and it granted all of a packet's copies or none. So some requests had two copies and others none, at 2% loss. Now a second copy needs a half-full budget.

"Both of the last two" is in. At first it made `FailoverTest.OverloadOfOwnDownlinkDoesNotMoveTheSession` fail on its own seed, through a rare weakness of `DegradationDetector`
(2 of 1,200 placebos before, 0 with the change), so the limit of 7% waited for that fix. On fresh seeds 9501-9548 no p99 is above 1.04, at a goodput ratio of 0.884.
