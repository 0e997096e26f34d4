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

**Still open.** The pulls stop for the first 3 s. Slower relays and an office's own link have no such cap (known issue L18). Without the bound of 40 Mbit/s, the second design left the pulls 6-7 of 30 Mbit/s. It stays,
because a capacity that reads low after a dip would then cap ordinary lookups.

**Test.** `test_pulls_resume_beside_an_overload_of_their_relay_by_open_connections` and `test_requests_that_fit_a_relay_beside_pulls_are_not_capped`.
