# Requests that filled a relay starved its pulls (partly fixed)

**Found by** a simulated check of [the fix for fast displays](bug_relay_demoted_fast_display.md), which caused it at fast relays.

**Symptom.** One home's lookups on 128 keep-alive connections exceeded a relay of 200 Mbit/s. Another home's 12 pulls fell from 130 Mbit/s to nothing.

**Cause.** The lookups fill the hop before the relay, where they pass all bulk. The relay demoted their excess, but that slows a circuit only if bulk competes with it, and none arrived.

**Fix.** While another circuit has brought bulk in the last 2 s, a circuit beyond 75% of the relay's link, and beyond 40 Mbit/s, is capped at that rate. Its queue slows its sender,
which frees the hop. The cap ends with that queue. The pulls' Mbit/s from 5 s after the onset, in one simulated run each:

| Design | Relay of 200 | Of 100 | Of 60 | Lookups of 108 and 120 Mbit/s at the relay of 200 |
|---|---|---|---|---|
| Before | 0-36 | 0-8 | 0-1 | 120 take their floor |
| Capped at 60%, from 72% on | 55-67 | Not run | Not run | Not run |
| The same, but up to 84% while bulk is slow | 44-67 | 22-27 | 0 | 120 queue without bound: their first backlog starts a cap below their demand |
| **Capped at 75%, from 75% on** | 31-40 | 11-12 | 6-7 | 108 take their floor. 120 are 75% with their headers and repair packets, and queue |
| The same, averaged over 0.2 s instead of 1 s | 32-42 | 10-13 | 6-7 | 108 are capped for seconds after their onset |

**Cost.** Beside other members' bulk, one member's requests get at most 75% of a fast relay, even if that bulk is slow.

**Still open.** The pulls stop for the first 3 s. Slower relays and an office's own link have no such cap (known issue L18). Without the bound of 40 Mbit/s, the second design left the pulls 6-7 of 30 Mbit/s. It stays,
because a capacity that reads low after a dip would then cap ordinary lookups.

**Test.** `test_pulls_resume_beside_an_overload_of_their_relay_by_open_connections`.
