# True diagnoses, or "unknown"

## Problem

A trial of 0.2.1 in an emulated studio found three wrong answers of `vantage status`:

| Report | Cause |
|---|---|
| Under a UDP policer, 31 of 54 samples said that the local application reads slowly | The rule compared *allocated* buffer bytes with the window. Data that waits behind a lost packet is allocated too, but no application can read it. The sender had the mirror image: a gap stops the credit, and exhausted credit counted as a slow reader |
| An office said "none in the network" while a home behind a relay had 1.5 Mbit/s | A responder examined only circuits on which it had *received* bulk, so never those of a pull. And the absence of a finding was printed as a positive statement |
| "Capacity at least 1200 Mbit/s" on a link of 200 | The figure was the fastest packet train. Anything that batches packets compresses a train, so it is no lower bound |

## Decision

Each statement must follow from the state that it reads, without a threshold that hides the bad case.

- The local reader is slow only if *contiguous* unread bytes fill three quarters of the window. The remote
  reader is slow only if the credit is used up *and* everything sent is acknowledged.
- A responder examines every circuit that has carried bulk in either direction. Its link's rate includes the
  relay's other circuits, so a hop counts as full only if it also reports little room for one more stream.
- Without a finding, the limit is "unknown". Without a measured capacity, so is the capacity.

| `tests/simulation/diagnosis_test.cc`, samples of 100 | Before | After |
|---|---|---|
| "application" at 30% loss: home; office | 5; 1 | 0; 0 |
| The office names the hop to a slow home behind a relay | 0 | Over 75 |
| An office with a full uplink blames a hop behind the relay | 0 | 0 |

On real daemons under a policer, an independent check counted "reads slowly" in 0 of 84 samples, against 29 for 0.2.1, and the
relay's hop in 28 of 28, against 0. It also found a fourth case: on loopback, 2 of 40 samples blamed the MTU, because a byte policer
drops large probes first. The finding now states what was observed, and names both causes.

## Not chosen

- Suppressing "application" while the loss rate is high. It would hide a slow reader on a lossy link, and keep
  the wrong rule at 4% loss.
- Printing the train's rate as "about". It is usually within 20%, but a reader cannot tell when it is six times
  too high. `*_peak_mbit` stays in the JSON. The cost is that a home with one busy link shows no capacity; its
  `Limit` line still gives the rate at which the path is full.
