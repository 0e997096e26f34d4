# Requests that filled a relay starved its pulls (partly fixed)

**Found by** a simulated check of [the fix for fast displays](bug_relay_demoted_fast_display.md), which caused it at fast relays.

**Symptom.** One home's lookups on 128 keep-alive connections exceeded a relay of 200 Mbit/s. Another home's 12 pulls fell from 130 Mbit/s to nothing.

**Cause.** The lookups fill the hop before the relay, where they pass all bulk. The relay demoted their excess, but that slows a circuit only if bulk competes with it, and none arrived.

**Fix.** A circuit beyond 83% of the relay's link and 40 Mbit/s, while other circuits' bulk gets under 1%, is capped at 75% for 15 s. Its queue slows its sender,
which frees the hop. The pulls' Mbit/s from 5 s after the onset, in one simulated run each:

| Design | Relay of 200 | Of 100 | Of 60 | Lookups of 108 and 120 Mbit/s at the relay of 200 |
|---|---|---|---|---|
| Before | 0-36 | 0-8 | 0-1 | 120 take their floor |
| Capped at 60%, from 72% on | 55-67 | Not run | Not run | Not run |
| The same, but up to 84% while bulk is slow | 44-67 | 22-27 | 0 | 120 queue without bound: their first backlog starts a cap below their demand |
| Capped at 75%, from 75% on | 31-40 | 11-12 | 6-7 | 108 take their floor. 120 are 75% with their headers and repair packets, and queue |
| The same, averaged over 0.2 s instead of 1 s | 32-42 | 10-13 | 6-7 | 108 are capped for seconds after their onset |
| **Capped at 75% for 15 s, from 83% on, and only if bulk is starved** | 31-40 | 11-12 | 6-7 | 120 take their floor |

In the other designs, any bulk started the cap, and its own queue renewed it. An independent, model-run test found that a display of 45 Mbit/s beside a pull of 5 then stayed capped at a relay of 70. It lost 2-12% of its
datagrams, and they took up to 107 ms. On real daemons, displays of 45 and 50 Mbit/s now lose under 0.01% there from 5 s on, and take 38 ms, in one run each.

**Cost.** Requests that nearly fill a fast relay get 75% of it, even if the bulk beside them is slow by itself. The pulls stop for a second whenever the cap expires.

**A lasting overload.** Version 0.3.0 left the pulls 130 Mbit/s at the relay of 200, but under 2 on average at 100, 60 and 30. It did so by giving the requests 12 Mbit/s, also if they fit.
No cap gives both. The clients' pool hides their backlog, so a relay cannot distinguish an overload from a demand that fits and has fallen behind. Such a demand recovers only if it is below the cap, and the pulls get
the rest. Lookups of 104 Mbit/s at the relay of 200 needed two caps of 75% to recover from a dip of 2 s. So the first two consecutive caps stay as they are. Each later one falls by the rate of
bulk, down to half of the link, and lasts up to 60 s while bulk takes over a quarter. Slow bulk lowers it no further.

| From 45 s after the onset; one simulated run each | Relay of 200 | Of 100 | Of 60 |
|---|---|---|---|
| 0.3.0, in its first 40 s | 122-146 | 0, with one peak of 24 | 0-8 |
| Caps of 75% | 30-40 | 9-13 | 6-7 |
| **Later caps fall to 50%** | 67-81 | 29-39 | 9-12 |

With later caps of 15 s, the pulls got the same, but lost 3 to 6 s at each expiry. They still do, up to 9 s, once a minute. Renewing a cap without starved bulk did not shorten that.
One member's demand of over half of a relay that has been backlogged for 35 s now stays backlogged while other members pull.

An independent, model-run test found two errors in the first version of this. Three peaks of a display, 20 s apart, counted as consecutive caps, and the third held it below its usual rate for a minute, with 13% lost. A cap that keeps no
backlog for 3 s now ends, and resets the count (`test_short_peaks_start_no_long_cap`). And after a dip of 75 s, a cap of 60 s outlasted the dip by 45 s, beside a pull too slow to raise the estimate. Only bulk that uses the room now extends a cap, and the display recovers 20 s after that dip. Version 0.3.0 did at once.
A usual rate of 75-83% keeps a backlog under the cap, so a further test got the long cap again with a display of 48 Mbit/s at a relay of 70. Caps now count as consecutive within 3 s instead of 10, which an overload needs to
fill the link again. Its lookups were then no longer refused after the last cap, in two runs on a busy host. Peaks that coincide with two expiries still start a long cap.
A display of over 83% of a relay still loses 18-28% beside pulls, and a third from the third cap on. At a relay of 70, version 0.3.0 lost under 3% of it.

Lookups on open connections show the same. These are median floor ratios 28 s after the last of three peaks, at a relay of 100 beside 12 pulls, in one simulated run each:

| Usual lookups per second | 0.3.0 | Caps of 75% | Consecutive within 10 s | Within 3 s |
|---|---|---|---|---|
| 650, 700 | 1.0 | 1.0 | 1.0 | 1.0 |
| 740, 780 | 1.0 | 1.0 | Over 99 | 1.0 |
| 820 | 1.7 | 33 | Over 99 | Over 99 |

So the last row is a regression that any cap causes. The cap stays, because that member uses far more than an equal share, and would otherwise leave the others' pulls nothing.

**Still open.** The pulls stop for the first 3 s. Slower relays and an office's own link have no such cap (known issue L18). Without the bound of 40 Mbit/s, the second design left the pulls 6-7 of 30 Mbit/s. It stays,
because a capacity that reads low after a dip would then cap ordinary lookups.

**Test.** `test_pulls_resume_beside_an_overload_of_their_relay_by_open_connections`, `test_lasting_overload_by_open_connections_leaves_pulls_a_third_of_their_relay`, `test_peaks_of_a_rate_near_the_cap_start_no_long_cap` and `test_requests_that_fit_a_relay_beside_pulls_are_not_capped`.
