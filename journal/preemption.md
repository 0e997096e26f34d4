# Large replies beside another office's bulk

## Problem

Replies of 250 KB to 1 MB took 4 to 7 times their floor when another office filled the downlink. Figures are
simulated p99 of T / floor, with Poisson replies at 4% of the link, 15 lookups a second and four pulls. The base
case has 100 Mbit/s, 1% loss and 80 ms between all three nodes. "Mix" is the traffic of `large_replies`.

## What is possible

The downlink is a FIFO. A reply that takes s to serialize either queues for s ahead of lookups, or waits for a
gap. With a round trip R and a lead time L it then takes (R + L + s) / (R + s) of its floor.

| Who asks for the gap | L | Outcome |
|---|---|---|
| The requester, from a prediction | 0 | Not built. One service returns 10 KB and 250 KB for the same request, so nothing predicts the size |
| The receiver, at the first packet | R | 1.8 for 250 KB by that formula. Kept for senders that have no link to each other |
| **The reply's sender** | R / 2 | 1.4 by the formula, and 1.44 at the median. The p99 is two replies that overlap |

## Steps

Each row includes those above it. The first four are one seed, the others medians of three.

| Change | 250 KB | 1 MB | Lookups beside 1 MB | Goodput ratio of the mix |
|---|---|---|---|---|
| None | 3.93 | 5.93 | 1.26 | 0.79 |
| Slots | 1.61 | 1.85 | 1.17 | 0.80 |
| Controllers ignore an announced queue; the reply predictor ignores large replies | 1.63 | 1.63 | 1.23 | 0.89 |
| No burst from a message that must wait for its slot anyway | 1.87 | 1.74 | 1.05 | 0.89 |
| A third of that burst; equal messages do not interleave | 1.63 | 1.69 | 1.11 | 0.89 |
| A reply's queue is not taken for the office's uplink | 1.62 | 1.54 | 1.11 | 0.89 |

With slots alone, bulk yielded twice: for the slot, and again when its controller saw the queue.

On 80 generated meshes with periodic large replies added, `--set preemption=false` against the default gave a
median p99 of 1.93 against 1.56, lookups at 1.26 against 1.19, and a goodput ratio of 0.860 against 0.874. Only 35
meshes were within 1.5 (26 without). The worst had a busy home as the interactive relay. Choosing a message's
circuit by its delivery time took three of them from 15.2, 11.5 and 6.1 to 2.3, 4.6 and 2.4, and the ninth decile from
3.6 to 2.7.

## Pulling through the reply's office

A distant bulk sender leaves no good choice: at 30 ms to the replies and 120 ms to the pulls, L is 100 ms, and 250 KB
took 2.5 times its floor at the median. The lead time vanishes if the bulk shares the reply's last hop.

These are medians of three seeds from the 20th second, as p99 at the goodput ratio:

| Case | Slots only | With the move |
|---|---|---|
| Base, 250 KB | 1.67 at 0.90 | 1.28 at 0.92 |
| Base, mix | 1.80 at 0.89 | 1.30 at 0.89 |
| Offices 150 ms apart, mix | 2.33 at 0.90 | 1.30 at 0.87 |
| 50 Mbit/s, 30 and 120 ms, mix | 4.54 at 0.85 | 1.80 at 0.88 |
| Base, 1 MB every 2 s | 1.83 at 0.90 | 1.90 at 0.86 |

Rare replies do not repay the move, so its threshold then rose from 0.75 to one delayed slot a second. Over 150 ms paths
the relayed pull sometimes stays at half of its rate, and the move is undone after 6 s; I did not find the cause.

Real daemons at first never moved, and the base mix gave 1.77-1.82 at 0.88 in three seeds. A real server supplies a reply
in parts, each with a short slot. Counted together, they give 1.20, 1.28 and 1.49 at 0.88-0.89.

The first version always undid the move. The downlink needs 3 s to pass its rate to the new sender, which the
route trial took for a loss. Letting a message use the receiver's whole limit during that handover gained nothing.

## Jitter

On an idle 50 Mbit/s path with 5 ms of reordering jitter, the mix took 3.5 times its floor.

| Guess | Outcome |
|---|---|
| Trains read 10-25 Mbit/s, so measure arrival rates over 40 ms | 3.1. Shorter messages gave no sample |
| Compare the mean delays of two groups of packets instead | 3.2, although the estimate was now mostly right |
| The interactive burst rate caps the capacity | No change at all |
| The uplink's provisional limit uses the same trains | **1.54** |

I improved the estimate three times before I checked whether it was the limit in force. Beside another office the
cause was different again: the link took its small share for a token bucket's rate (5.1 to 1.7 for 250 KB).

## Smaller findings

| Case | Change | Gain |
|---|---|---|
| Relayed bulk backed off from each reply that passed it | The relay does not report that wait | Goodput ratio of the mix from 0.839 to 0.856 |
| A real display beside another office asked for a slot per frame, and was deducted too | No slot for a burst that the link's free rate drains | Bulk from 12.7 to 20 Mbit/s, with an earlier form of that rule; pinned, 23 |
| A real display behind `tbf` left its tokens unused | A message's end may overdraw the rate | Median from 30.7 to 25.3 ms; pinned, 22.6 |

Uploads of 1 MB on an idle 20 Mbit/s uplink still have a p99 of 1.8, at a median of 1.25. A run has about eight, so
that is probably two that overlap; I did not trace it. Wi-Fi is unchanged at 3 to 4: the link takes it for a token
bucket of 22 Mbit/s, where it carries about 38.
