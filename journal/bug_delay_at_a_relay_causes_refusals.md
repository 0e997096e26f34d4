# A delay at a relay can be taken for an overload (open)

**Found by** a simulated check of [the fix for overloaded relays](bug_many_homes_overload_one_relay.md), which introduced most of it.

**Symptom.** 20 homes offer a quarter of their relay's 60 Mbit/s, about 4,500 requests in all. The refusals are safe to retry.

| Disturbance | Refused lookups | Refused uploads | Before that fix |
|---|---|---|---|
| The relay's round trip to the office rises by 100 ms | 605 | 0 | 0 |
| By 400 ms | 1,794 | 383 | 0 |
| TCP fills the relay's downlink, with a buffer of 100 ms | 0 | 0-445 | 0 |
| TCP fills its uplink | 0 | 142-185 | 7-18 uploads |

**Cause.** Until its base delay adapts, a link takes the longer path for a queue and slows down to a quarter of its bandwidth, so a
real backlog forms. The limit then starts from that rate. Beside TCP, the relay's trains read so low that it reports an incast.

These are single runs. With a minimum of 20 backlogged sessions, the rows have 499, 0, 0 and 0 refused lookups, and 0, 284, 399 and
193-233 refused uploads.

**Tried.** A faster rise of a limit that causes no delay cut these counts from up to 2,972. Ending an overload once a delay had held
the limit at its lowest for 0.7 s gained nothing more, and made two sessions that share a bottleneck relapse. Following the relay's report window by window, not for the whole queue, failed 183 uploads in seed 100 of the
recovery campaign. The fix stays, because without it an overloaded relay delays every request by seconds.

**Test.** `test_longer_path_to_a_relay_causes_no_refusal`, an expected failure.
