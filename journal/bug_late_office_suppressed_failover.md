# No failover happened while a late office kept sending

**Found by** a review of [the change](bug_large_office_admitted_long_waits.md) that caused it. Reproduced in the simulator.

**Symptom.** The direct path to a shared office failed in one direction, or its relays failed. Streams stalled for up to 10.7 s or got
`unreachable`, although another route worked.

**Cause.** No race ran within 1 s of a packet that announced a lateness of over 0.2 s. An office that keeps sending on the link renews that for ever.

**Fix.** An overdue race runs anyway, by 1.7 s, and then every 4 s.

| Rule | Lookups served in 5 s of a twelvefold overload, in the three worst of eight seeds | Longest stall of a pull |
|---|---|---|
| No race (before) | 328-374 | 6.7 s |
| All races, as in 0.2.0 | 0-1 | 11.2 s |
| Overdue races every 1.7 s | 0-106 | 8.8 s |
| The same, with one candidate after the first | 104-172 | 7.7 s |
| Races only once the link has been unanswered for 1 s | 49-142 | 8.9 s |
| The fix | 210-368 | 7.6 s |

**Cost.** The last row against the first. The other five seeds served 907-1,072 instead of 964-1,071.

**What stays open.** The first race has only one home relay. If the direct path to a late office fails, and so does that home, the
second race comes too late for a new stream.

Two wider first races make that test pass, and both let the office collapse. In the three worst of eight seeds, it served no lookup with up to
three home relays, and 0-1 with every untried relay, instead of 135-201. Pulls stalled for 8.8-10.8 s instead of 7.3-8.4. Neither is included.

**Tests.** `OverloadedPeerTest.StreamFailsOverWhileALateOfficeKeepsSending` failed without the fix. `StreamFindsTheOnlyWorkingHomeRelayToALateOffice`
is an expected failure.
