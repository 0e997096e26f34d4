# The remaining misses of P4

## Problem

With reservations, 11-14% of generated meshes still missed P4, against a target of 5%. Each slow request of the missing meshes
among seeds 1-400 was attributed to its largest excess. The largest class was overflow, mostly at homes with a 3 ms buffer.

All figures are simulated, with 10 KB replies. The sets used for tuning came from seeds 1-1200. A change of timing alone moves a
count of 25 by about 4, so only large differences below mean anything.

## Result

**The tuned seeds improved, and fresh ones did not miss less often.** Requests that lose a packet got faster; the others did not.

| Seeds | Build | P4 misses | Without loss | With loss | p90 of the p99 ratio | Goodput ratio |
|---|---|---|---|---|---|---|
| 1-300, tuned on | 6d83e71 | 37 | 17 | 26 | 1.77 | 0.875 |
| | a674404 | 23 | 14 | 16 | 1.64 | 0.871 |
| 2001-2400 | 6d83e71 | 48 | 22 | 34 | 1.63 | 0.871 |
| | a4beb62 | 47 | 28 | 25 | 1.63 | 0.870 |
| 3001-3400 | 6d83e71 | 43 | 27 | 30 | 1.76 | 0.874 |
| | a674404 | 43 | 25 | 25 | 1.70 | 0.871 |

The later builds also have other changes to startup, pacing and batching, whose part was not separated.

## The receiver was blind to overflow

The downlink's controller reacts to a standing queue, which a 3 ms buffer cannot hold. It either never learned the capacity, or
probed above it for most of the run. A policer's bucket was then always empty. On 87 slow meshes with such a home:

| Variant | P4 misses | Geometric mean p99 | Goodput ratio |
|---|---|---|---|
| Before | 25 | 1.45 | 0.847 |
| Oracle: a fixed limit 5-6% below the true capacity | 12 | 1.30 | 0.847 |
| The rate between queued packets up to three apart | 19 | 1.40 | 0.826 |
| **The rate between adjacent queued packets, during loss** | 15 | 1.34 | 0.836 |
| The same, with 6 points of loss added for repair | 9 | 1.31 | 0.826 |
| The same, but added only without a token bucket; 3% headroom | 15 | 1.35 | 0.837 |
| **And bursts at no less than 70% of the capacity** | 11 | 1.32 | 0.840 |
| Instead, repair sized from the loss of interactive packets alone | 16 | 1.39 | 0.835 |
| Instead, replies paced at a policer's rate | 16 | 1.36 | 0.828 |

With replies of 1-20 KB in half of the homes, the final version has 20 misses at 0.850, against 25 at 0.858. If servers also take
0-10 ms, reservations and slots together gain little: 21 misses against 25, at the same mean.

**Wrong guess: a rate that matches the trains' is the downlink's.** It can be a home relay's shallow uplink. That capped a
163 Mbit/s home at 6.5, and the mesh's goodput ratio fell from 0.89 to 0.54. Packets of another link must now wait too, and a lone
measurement lasts 2 s. On 80 wide meshes the estimator then moved no goodput ratio by over 0.04.

A capacity that expired after 30 s cost a second of lost replies each time, which showed at p99. It now lasts up to 2 minutes.

## Other attempts

| Change | Effect alone | Kept |
|---|---|---|
| Reply slots on every slow downlink | 35 misses of 313 against 34, and more meshes above 1.4. A reply sent at three times the rate has left before its pause starts | Only behind a shallow buffer, where the gain is within the noise too |
| No threefold burst rate | 33 of 72 against 27 | No |
| That rate for one reply's worth only, measured together with the nearest last hop | 19 misses with loss of 313 against 25 | Yes |
| [Nearest last hop](nearest_last_hop.md), even through a full office | 19 of 72 against 24, but 14 of 41 against 12; lowest share 0.01 lower | No |
| An overload must last 1 s; hold-down at 10%; a home relays requests up to 70% (now 60%) | 24 of 72 against 26 | Yes: one 140 ms queue in a home's own uplink had cost it the best relay for the rest of the run |
| A loss estimate that falls quickly after an episode | 13 of 143 against 14 | No |
| A new loss estimate once a policer's rate is known | Goodput ratio 0.01 higher, but 11 of 46 against 6 | No |
| One more repair packet everywhere | 30 of 313 against 33; goodput ratio 0.008 lower | [Only where cheap](loss_repair.md#a-lower-residual-loss) |

## What still misses

The 47 meshes of seeds 2001-2400; six miss both conditions.

| Cause | Without loss | With loss |
|---|---|---|
| The best route crosses a narrow home, which queues or overflows | 8 | 9 |
| Requests take a longer route; in the three cases read, to avoid such a home | 7 | 1 |
| Replies queue in a slow downlink, on round trips of 22-43 ms | 8 | |
| The requester's uplink queues, four times behind a token bucket | 5 | 1 |
| A small buffer overflows | | 10 |
| A retransmission takes too long on a short path | | 4 |

Home relays are now the largest class, and have no reservations. Six of the eight downlink misses are within 6% of their limit.
In the traces read, the bulk sender was further away than the server, so its gap came late.

The p90 target of 1.4 leaves no room for bulk: without any, the same meshes have a p90 of 1.40. The floor assumes the best route
even where that crosses a 6 Mbit/s home and the requests alone are 3-6 Mbit/s.

## A second attempt

Seeds 40001-40700 had 62 misses. Screening used 64 of the worst, then 240 meshes chosen for a slow home and not for their result. The first set flattered every change:
a placebo alone took it from 33 to 31, and a combination with 24 there gave 56 of the 700. "Lossless" and "lossy" are geometric means of p99 over its limit.

| 240 slow meshes | Misses | Lossless | Lossy | Goodput ratio | Kept |
|---|---|---|---|---|---|
| Before; placebo | 43; 39 | 0.879; 0.874 | 0.708; 0.709 | 0.861 | |
| Residual loss by cost | 38 | 0.877 | 0.704 | 0.860 | Yes |
| And hop repair; each row below adds to this one | 36 | 0.879 | 0.694 | 0.860 | Yes |
| Reservations start 5 ms early instead of 2 | 32 | 0.877 | 0.682 | 0.859 | Yes |
| Headroom up to 15% where a reply's time is long beside the round trip | 40 | 0.878 | 0.687 | 0.854 | No |
| A residual loss of up to 0.7% on short, slow paths | 44 | 0.880 | 0.703 | 0.861 | No |
| A flight's tail times out 8 ms sooner | 36 | 0.878 | 0.692 | 0.860 | No |
| It times out 5 ms after the latest round trip | 37 | 0.889 | 0.681 | 0.852 | No: on slow links the tail is only queued |

**Fresh meshes miss as often as before.** On seeds 42001-42400, all kept changes have 43 misses against 42: 29 against 28 without loss, and 20 against 24 with loss. The
mean goodput ratio is 0.878 against 0.881. The target of 5% is not met.

Nothing moved the lossless requests. On these meshes bulk adds about 5% to their p99, the limit is 20% above one noisy p99 without bulk, and the slowest replies overlap each other.
About ten of the 62 take a longer route, several because overflow at a 3 ms access buffer penalizes the direct one.

**Reply slots are gone.** On 103 meshes with a 3 ms buffer, two placebos had 21 and 16 misses with them, and 21 and 17 without. The p90 of the headline was 1.87-1.93 and 2.00-2.05.

**Probing.** With 40 homes that each pull from eight others, the slowest lookups met the office's probe, every 7 s, as 5-10 ms of queue. From 1.32, one run each gave 1.27 for a growth of 1.5% a
second once the capacity has repeated (kept), 1.28 for a threshold of 1 ms, and 1.29 for cruises of 24 s, all at the same goodput.

**A burst limit that never recovered.** Bursts of random loss slowed its growth to 0.3% per flight without lowering it. Two more in a row then held a home at 2 Mbit/s, and `short_buffer` at 1.85 instead of 1.21.

## A third attempt

Of seeds 50001-50175, 18 missed. By their slowest requests:

| Cause | Meshes |
|---|---|
| A buffer that holds one reply or less overflows, and the retransmission is late or overflows too | 8 |
| The same at a home that relays | 2 |
| Replies overlap each other and bulk on a slow downlink, within 7% of the limit unless one is retransmitted | 5 |
| A home relay is at its limit for requests, and no other route is fast enough | 2 |
| The first push through a token bucket queues 200 ms | 1 |

Screening used the 142 of seeds 51001-52399 whose homes total under 60 Mbit/s and have a buffer of under 38 KB. They were chosen by those properties, and not by their results.

| Each row adds to the last kept one | Misses | Lossless | Lossy | Goodput ratio | Kept |
|---|---|---|---|---|---|
| Before | 26 | 0.855 | 0.692 | 0.856 | |
| [Faster ramps](ramp_of_a_relayed_pull.md) | 26 | 0.851 | 0.675 | 0.860 | Yes |
| A small packet after each flight, which passes a full buffer and shows a lost tail at once | 27 | 0.853 | 0.678 | 0.858 | No, but it is in the next two rows |
| A policer's capacity that repeats after its expiry lasts 2 minutes | 25 | 0.851 | 0.660 | 0.859 | Yes |
| A flight that overflows limits bursts to the downlink's capacity | 23 | 0.854 | 0.653 | 0.858 | Yes |
| Without the small packet | 22 | 0.849 | 0.662 | 0.860 | |
| No threefold burst rate under 25 Mbit/s | 21 | 0.849 | 0.663 | 0.860 | No |
| `nearest_last_hop` | 20 | 0.838 | 0.662 | 0.861 | No: not confirmed on fresh meshes, and it spends the offices' uplinks |

A policer's capacity was meant to last four times as long after each agreeing measurement. But the limit prevents the overflow that measures it, and the lifetime began again after
each expiry, so the policer was emptied every 9 s. The small packet saves 8-16 ms per retransmission, which rarely decides. Looking for a queue in the second half of an ordinary probe
did not help the first push: the probe before the step from 8 to 32 Mbit/s still passed the bucket. That change was also in the last five rows.

**Fresh meshes do not miss less often.** On seeds 70001-70200, with one set of limits for both, 23 miss after these changes, the [deletions](estimator_ablation.md) and concurrent changes of routing,
against 16 before. The p90 is 1.63 against 1.59, and the mean goodput ratio 0.874 against 0.876. Paired, the lossless p99 is unchanged (+0.1%, standard error 0.7%) and the lossy one
is 3.7% higher (1.9%). No placebo ran on the whole set. Of five of the worst new misses, four are as slow in placebos of the earlier version; the fifth is 70176.

A larger sample shows no difference. Of seeds 81001-81400, each version with its own limits, 35 miss at 0087dcb4 and 32 at c2b542a6: 25 against 24 without loss, and 15 each with loss.
The p90 is 1.60 for both, and the mean goodput ratio 0.876 against 0.874.

## Where the time of the misses goes

At 93f16561, 34 of seeds 82001-82400 miss: 22 without loss and 18 with loss. Each request above its limit was divided by the columns of `--slowest 100`. Every mesh weighs the same, and one had no such request in that list.

| Part of T - R | Share | Meshes in which it is largest |
|---|---|---|
| The reply waits in a FIFO, beyond its own serialization | 23% | 13 |
| Serialization at the best route's narrowest link | 18% | 1 |
| A longer route, or a wait in a relay: the remainder, without a retransmission | 18% | 6 |
| A retransmission after three or more losses in the reply | 16% | 6 |
| A retransmission after fewer | 16% | 6 |
| The request waits in a FIFO | 4% | 1 |
| The sender's pacing | 3% | 0 |

**Nothing was fixed, because no class is large and most misses are chance.** In half of the meshes at most six requests exceed the limit. On the 153 meshes of seeds 90001-90400 whose homes total
under 60 Mbit/s, one build missed 10 and its placebo 15, at the same geometric means. Of the 27 that missed in any of four runs, four missed in all. Removing the largest class entirely would leave 21 of 400.

## Ideal priority queues

The target was to miss no more often than a network that serves requests first. A temporary change to the simulator at 767d8eb3 gave every FIFO that priority. A circuit packet of the urgent or interactive priority waited only for others of its kind,
only they could overflow it, and its bytes delayed later bulk. The nodes were unchanged.

| Seeds 910001-910500 | Misses | Without loss | With loss | Median; p90 of the p99 ratio | Goodput ratio |
|---|---|---|---|---|---|
| FIFOs | 57 | 27 | 35 | 1.19; 1.56 | 0.878 |
| Priority queues | 9 | 3 | 6 | 1.11; 1.39 | 0.878 |

**The target is missed by a factor of six.** So most misses come from bulk that is in a queue when a request arrives, although each single one looks like chance.
