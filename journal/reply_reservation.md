# Reserving room for a reply

## Problem

Most misses of P4 had a slow downlink whose replies and bulk come from different senders
(`blind_spots.md`). The bulk sender hears of a reply a round trip late, so its queue drains through the
headroom, and the link's controller also takes it for congestion.

## Design

The requester predicts each reply and asks the bulk senders to skip as many bytes at the right time. The
prediction is per session, service and power of two of the request's size: the mean size plus its mean
deviation, at the mean delay less its deviation. The delay is measured from request to first byte, so it
includes the server's time.

## Results

Simulated; seeds 1-600 of the first generator with 10 KB replies. A placebo (`--wakeup-us=1`) moved the
misses by 5.

| | P4 misses | Without loss | Geometric mean at goodput ratio | `cases/reservation` |
|---|---|---|---|---|
| None | 99 | 55 | 1.295 at 0.875 | 1.45 at 0.79 |
| Reservation; 60% of the skipped bytes returned to the link's limit | 60 | 30 | 1.264 at 0.872 | 1.19 at 0.84 |

The following had one more rule, which learned the capacity from replies that displace bulk. It gained
nothing (66 misses against 60) and was removed.

| | P4 misses | Without loss | Geometric mean at goodput ratio | `cases/reservation` |
|---|---|---|---|---|
| 60% returned | 66 | 33 | 1.267 at 0.872 | 1.19 at 0.84 |
| 20% returned | 62 | 28 | 1.260 at 0.870 | 1.19 at 0.79 |
| All returned, and 14% more reserved | 69 | 37 | 1.272 at 0.875 | 1.20 at 0.87 |
| Also for replies of 0.7 ms | 63 | 26 | 1.267 at 0.871 | 1.19 at 0.84 |
| With `nearest_last_hop` | 65 | 28 | 1.262 at 0.872 | 1.19 at 0.84 |

We return 70%. Without a budget of 30% of the capacity, reservations for requests that were about to be
refused failed three overload tests.

The first version gained only a third of this, and two sweeps of its constants explained nothing. A
directed scenario then showed identical results with and without it: a new stream has no ID until its
first frame is written, so only persistent connections were predicted. The directed scenario should
have come first.

## What still misses

The remaining misses have no common cause: homes under 10 Mbit/s whose buffer holds less than two
replies, replies paced for a 3 ms buffer, a narrow home as the best relay, two losses in one request,
and the timers of one recovery on a 20 ms path. [remaining_p4_misses.md](remaining_p4_misses.md) continues
from there.
