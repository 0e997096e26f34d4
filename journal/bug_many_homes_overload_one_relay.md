# Many homes that overloaded one relay were queued

**Found by** the [recovery campaign](recovery_campaign.md), in the simulator. Release 0.2.0 has it too.

**Symptom.** If the requests of 40 or more homes exceeded the link to or from their only relay, accepted ones took up to 20 s,
and uploads failed.

**Cause.** Each session's backlog was too short for its own admission controller. A wait before the last hop counted as an
incast only if the last hop was full too.

**Fix.** `RelayAdmission` is one controller for all sessions that leave through the same relay. `IncastMonitor` also reports an
incast when 85% of the bytes, from at least four peers, have waited 30 ms before the last hop.

Two variants failed. The wait that acknowledgments report omits the relay's own uplink, and left a median of 2.6-4.9 times
the floor, so the controller uses round trips. A threshold of 100 ms for the incast missed a buffer of 100 ms.

**Test.** `test_overload_of_a_relay_by_many_homes_is_refused`: 80 homes offer 1.8 times the relay's 20 Mbit/s, in each direction
and with either of its links as the narrow one. Three of the four cases had a median of 28 times the floor or more. It is now
1.06-1.22 in four seeds of each.

**Cost.** The overloaded relay serves 0.41-0.58 of its raw rate, where the queued one served up to 0.8. Uploads after a
[deep drop](bug_slow_recovery_from_a_deep_drop.md) of the relay's rate are a separate bug.
