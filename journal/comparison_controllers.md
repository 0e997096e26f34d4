# The comparison controllers

## Problem

Vegas, LEDBAT, BBR and CUBIC exist to be compared with the default controller. A defect in one of
them would make that comparison worthless, so each test checks a property from the algorithm's
publication on one flow through a FIFO (`src/congestion/test_bottleneck.h`: 20 Mbit/s, 50 ms, 200 ms
of buffer).

## Findings

- As published, Vegas and LEDBAT halve their window on loss, and use under 20% of the link at 2%
  random loss. That says nothing about their delay laws, so each also has a variant that ignores
  loss, which uses over 95% (`vegas_delay_only`, and `ledbat_delay_only`, whose target is 5 ms
  instead of 25 ms).
- The first BBR kept a standing queue of 46 ms after the rate fell to 5 Mbit/s. It used the
  transport's delivery rate, whose interval starts when the packet is sent. The bytes in that
  sample accumulate from the previous acknowledgment, so it overestimates by up to one packet per
  round trip, 4% here. The maximum filter keeps the worst sample, and 4% exceeds the 1% pacing
  margin. With the interval starting at that acknowledgment, the mean queue is under 20 ms.
