# Batching bulk when CPU time is short

**Problem.** The [first throttle](overload_stability.md#daemons-that-share-a-core) kept requests fast, but
left `herd` on two cores a goodput ratio of 0.1-0.25, and `shared_cpu` 0.44. The daemons of `herd` took
1.04 cores at a goodput ratio of 0.17 and 1.16 at 0.28, so the lower rate bought almost nothing.

Figures are p99 / floor at the goodput ratio, from real processes on a loaded machine. Single runs of one
build differed by up to 0.15 in goodput, so only large steps and paired runs count.

## Where the time went

The profile was flat, so we counted events instead. A home in `herd` received 170 bulk packets a second
over four or five circuits. It woke 130 times for about 90 us, and sent 60 acknowledgments, each of which
woke a relay and the office. The office did send every 20 ms, but its fair queue put one packet of each
circuit into a batch, so beyond the relay there was no batch. The cost followed the number of circuits,
not the rate.

## Options

| Cumulative, one run each | `herd`, two cores | `shared_cpu` |
|---|---|---|
| Before | 1.89 at 0.23 | 1.68 at 0.45 |
| Reads and acknowledgments on one grid, also beyond relays; acknowledgments wake nobody | 1.90 at 0.23 | 1.45 at 0.46 |
| A circuit sends up to 16 packets back to back | 2.06 at 0.32 | |
| The same with a fixed limit of 160 Mbit/s, as a test (without the bursts: 2.17 at 0.27) | 1.62 at 0.45 | |
| Batches on or off, sized by the queue that they build; a new law for the limit; delay samples span four batches | 1.81 at 0.75 | 1.65 at 0.53 |

**Wrong guess:** the second row removed 40% of the wake-ups and gained nothing by itself. Each remaining one
still handled single packets of several circuits.

The fourth row showed that the old law did harm. It began during the handshakes at the start, at 20 Mbit/s,
and then rose by 1% per window although the wait was a tenth of its target. Its token bucket was also
shallower than a batch, so only three quarters of the limit were used. The new law smooths the wait and
rises with the logarithm of the error. Smoothing made a saturated loop oscillate up to 17 ms, so a rise of
the wait also lowers the limit at once, which keeps it under 10 ms.

| Later changes | Result | Kept |
|---|---|---|
| Batches queue for R / 20 instead of R / 10 | `shared_cpu` 1.55 at 0.63 against 1.61-1.65 at 0.53-0.63 | Yes |
| 64 KB of unsent data per stream; 12 packets per burst; samples over two batches | Within the noise | No |
| Batches start at a wait of 1.5 ms whatever the round trip, and last 20 s | On four cores they cut the office's wait from 1.3 to 0.3 ms, and raised its rate from 260 to 285 Mbit/s. With a hold time of 5 s they then ended | Yes |
| A burst holds at most 100 ms of its circuit's rate | No measured gain. It bounds how long a full relay delays a slow stream | Yes |
| Target wait 0.85 instead of 1.2 ms, with a lower floor; three paired seeds | 1.52, 1.45, 1.56 at 0.66-0.70 against 1.60, 1.64, 1.77 at 0.69 | 0.7 ms |
| 0.5 instead of 0.75 ms; three other seeds | 1.31-1.36 at 0.51-0.58 against 1.47-1.54 at 0.59-0.60 | No |

The cost per packet fell for [other reasons](cpu.md) before the last two rows. The chosen target gave
1.43, 1.43, 1.69, 1.60 and 1.48 at 0.68, 0.66, 0.59, 0.68 and 0.63.

## Waits that a lower rate does not shorten

A hypervisor or another program causes the same wait as the daemons of one machine do, and the old law
then went to its floor: 8 Mbit/s at a wait of 8 ms. The node's own CPU time cannot tell them apart, because
sixty daemons at 2% each fill a core too. So the limit has to prove itself: half the rate must shorten the
wait by 30%. With a constant wait of 6 ms, the unit test now keeps over 75% of 400 Mbit/s.

A wait that varies defeats that test more often. With a real-time loop that takes 30% of both cores in
stalls of 6 ms, `bufferbloat` has 0.64-0.74, against 0.75 in one run with the target of 1.2 ms, at the same
latency. With a floor of 43 Mbit/s it had 0.60, so the floor stayed at 8 KB per wait.

## Open

- `herd` on two cores has a p99 of 1.6 to 2.6 times the floor. In one run of about twenty, all requests
  of one second took 1 s while bulk went on. We did not find the cause.
- In `shared_cpu` the slowest pull gets 0.3-0.55 of its share.
- A limit on bulk makes trials of other routes fail, and they are repeated only after 7 s or more.
