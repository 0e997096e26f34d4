# Reordering, and loss of whole batches

All figures are simulated, as p99 latency ratio at goodput ratio. They were taken with the congestion
controller of 0.1.0, so each shows the gain of this change alone.

## Reordering

With 0-5 ms of per-packet jitter a 50 Mbit/s pull got 0.1 Mbit/s. A link reported every gap as a loss and
discarded the late packet, so a lossless path read as 50% loss.

| Option | Assessment |
|---|---|
| Reports overlap, and the sender detects loss | Not built. 10 ms at 200 Mbit/s is 166 packets, which doubles each report |
| Reports list late packets, and the sender detects loss | Not built. It needs a new format, a second detector for the receiver's own loss estimate, and an undo in every consumer of feedback |
| **The receiver holds a gap for a reordering window** | No format change. Feedback stays in order and arrives once per packet. The window adapts at the first late packet, not a round trip later. Feedback lags by at most the window, which is zero on an ordered path |

| `reordering`, seed 1 | Result | Lowest share |
|---|---|---|
| Before | 3.00 at 0.07 | 0.00 |
| After | 1.26 at 0.82 | 0.66 |

Retransmitted payload is then 1.0% at 1% loss. The link does not retract a loss that it has reported: only
the packets of the first window after reordering begins are affected.

The other layers changed in the same commit, and were not measured apart:

- A circuit had fixed windows of 4 and 12 ms. They now grow with the measured lag. A late acknowledgment
  cancels a retransmission that has not left. A lost acknowledgment looks like a lag of a round trip, so one
  sample may only double the window.
- An acknowledgment kept its 40 highest ranges. Jitter splits the newest packets into many ranges, which
  displaced the one long range below them. It now prefers the lowest ranges that were never sent.
- The replay window of 1,024 packets was 60 ms at 200 Mbit/s. It is now 2,048.
- Repair sizing and MTU discovery read the link's feedback, and needed no change. Circuit health counts any
  acknowledgment, in any order.

## Batch loss

netem drops a GSO batch as one packet. The first guess was that the rate controller took the bursts for a
policer. The byte budget showed no idle capacity: the cost was repair. The loss estimator saw bursts as long
as a reply, and repair grew from 2 to 10 packets per 8.

The link now recognizes losses that coincide with its batches, and from then on sends everything but bulk
without GSO. Never using GSO for requests would be simpler, but costs a busy office CPU on every ordinary path.

| Seed 1 | Packet loss | Batch loss, before | Batch loss, after |
|---|---|---|---|
| `bufferbloat` | 1.07 at 0.891 | 1.11 at 0.823 | 1.09 at 0.891 |
| `head_of_line` | 1.04 at 0.896 | 1.06 at 0.793 | 1.05 at 0.893 |
| `long_haul` | 1.01 at 0.909 | 1.02 at 0.888 | 1.01 at 0.911 |
| `detour` | 1.07 at 0.898 | 1.06 at 0.868 | 1.05 at 0.891 |

This was not checked against netem itself, which the test kernel lacked, and the CPU cost was not measured.
