# A relay treated a display of 45 Mbit/s as one pull

**Found by** an independent, model-run test of uneven loads, on real daemons.

**Symptom.** Beside another home's 12 pulls through a relay of 200 Mbit/s, the display lost 22% of its datagrams, and half of its home's
lookups were refused.

**Cause.** Above a fixed 40 Mbit/s, all interactive packets of a circuit took the queue of one bulk stream.

**Fix.** The limit is 60% of the relay's link, and at least 40 Mbit/s. Only the excess is demoted.

Simulated, with periodic replies of 10 KB on 128 connections: the median of T / floor, beside the pulls' Mbit/s.

| Design | 45 Mbit/s | 100 Mbit/s | 240 Mbit/s |
|---|---|---|---|
| All packets above 40 Mbit/s | Rises to 80, at 135 | Over 99, at 140 | Over 99, at 130 |
| No limit but the rule for backlogs | 1.0 at 126 | 1.0 at 52 | Over 99, at 0 |
| All packets above 60% | 1.0 at 126 | 1.0 at 52 | Over 99, at 0 |
| The same, averaged over 0.2 s instead of 1 s | Not run | 1.0 at 53, 2 s later | Over 99, at 0 after 6 s |
| **The excess above 60%** | 1.0 at 126 | 1.0 at 52 | Over 99, at 0 to 36 |

**Cost and a wrong guess.** In the last column the requests exceed the relay's link, and now starve the pulls. I expected a limit to
prevent that, but the pulls starve before the relay, on the link that the requests fill. The demoted queue then has nobody to share
with. The old limit protected only pulls that were already running at a fast relay: those that started 3 s after the overload got
0 to 6 Mbit/s, and at a relay of 30 Mbit/s they got none.

A cap on the demoted queue, at a tenth of the link while the relay has other bulk, gave those pulls 45 Mbit/s again. But requests of 144 Mbit/s, which just fit with their
headers, then fell ever further behind, for 15 Mbit/s of pulls. It was not kept. The remedy is a share per member at the sender.

**Test.** `test_fast_interactive_session_passes_the_pulls_of_its_relay`.
