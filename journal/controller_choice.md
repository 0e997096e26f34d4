# Which congestion controller

## Problem

A 10 KB request must take about one round trip while bulk fills a FIFO of up to a second, on paths
with 0.5-3% random loss. The first question was whether any end-to-end controller can do that.

## Method

The simulator, seed 1, loss on. Every row has the same streams, scheduler and erasure coding, and
differs only in `--set link_control=false --set controller=NAME`. A cell is the headline (p99 of
T / floor) at the goodput ratio. `comparison_controllers.md` shows that the rivals behave as
published. One run each, so a difference of a few percent means nothing.

| Controller | `bufferbloat` | `head_of_line` | `long_haul` | `detour` | `churn` | `slow_link` |
|---|---|---|---|---|---|---|
| CUBIC | 1.08 at 0.08 | 1.02 at 0.02 | 1.00 at 0.00 | 1.02 at 0.11 | 1.64 at 0.10 | 1.36 at 0.39 |
| Vegas | 1.07 at 0.07 | 1.02 at 0.01 | 1.00 at 0.00 | 1.02 at 0.10 | 1.61 at 0.08 | 1.37 at 0.37 |
| LEDBAT | 1.07 at 0.07 | 1.02 at 0.01 | 1.00 at 0.00 | 1.02 at 0.10 | 1.11 at 0.08 | 1.35 at 0.34 |
| BBR | 2.49 at 0.88 | 2.19 at 0.85 | 1.20 at 0.86 | failed requests | 39 at 0.81 | 2.97 at 0.88 |
| Vegas, ignoring loss | 1.37 at 0.86 | 2.15 at 0.87 | 8.16 at 0.85 | 1.19 at 0.77 | failed requests | 1.80 at 0.92 |
| LEDBAT, ignoring loss, 5 ms | 1.40 at 0.90 | 1.22 at 0.87 | 1.21 at 0.91 | 1.31 at 0.92 | 2.14 at 0.89 | 1.64 at 0.81 |
| Our end-to-end window alone | 2.02 at 0.90 | 1.40 at 0.88 | 1.12 at 0.91 | 1.44 at 0.88 | 12.9 at 0.87 | 2.09 at 0.91 |
| **Per-link control (default)** | 1.12 at 0.92 | 1.04 at 0.89 | 1.01 at 0.93 | 1.08 at 0.91 | 1.23 at 0.89 | 1.23 at 0.92 |

The row for our window is not a tuned rival: its 20 ms target is meant for queues inside relays. The
fair end-to-end comparison is LEDBAT ignoring loss.

## Findings

- Whatever backs off on loss leaves the link empty, and its low latency is worthless.
- BBR fills the link, but its probing and its window of twice the bandwidth-delay product keep a
  queue of about one round trip.
- The best end-to-end controller reaches 1.2 to 2.1, and is unfair: the lowest stream gets 0.07 of
  its share on `detour` and 0.01 on `churn`. The likely cause is that a late flow takes the standing
  queue for its base delay.

## Decision

Control each link, and keep an end-to-end window only to bound relay memory. A link's feedback loop
is shorter than a route's, one controller serves every circuit on it, so there is nothing to be
unfair between, and the queue moves into a node, where priority applies. `link_control.md` has the
details. All the rivals remain selectable.
