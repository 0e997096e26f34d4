# Many homes that overloaded one relay were queued

**Found by** the [recovery campaign](recovery_campaign.md), in the simulator. Release 0.2.0 has it too.

**Symptom.** If the requests of 40 or more homes exceeded the link to or from their only relay, accepted ones took up to 20 s,
and uploads failed.

**Cause.** Each session's backlog was too short for its own admission controller. A wait before the last hop counted as an
incast only if the last hop was full too.

**Fix.** `RelayAdmission` is one controller for all sessions that leave through the same relay. `IncastMonitor` also reports an
incast when 85% of the bytes have waited before the last hop while the relay reports an incast of its own.

Two variants failed. The wait that acknowledgments report omits the relay's own uplink, and left a median of 2.6-4.9 times
the floor, so the limit follows round trips. But counting that delay, or any wait of 30 ms before the last hop, as a queue refused
over half of a load of 0.25 beside a TCP transfer at the relay. Only a backlog or a wait inside the relay counts now
(`test_cross_traffic_at_a_relay_causes_no_refusal`).

**Test.** `test_overload_of_a_relay_by_many_homes_is_refused`: 80 homes offer 1.8 times the relay's 20 Mbit/s, in each direction
and with either of its links as the narrow one. Three of the four cases had a median of 28 times the floor or more. It is now
1.07-1.17 in three seeds of each.

**Cost.** The overloaded relay serves 0.44-0.56 of its raw rate, where the queued one served up to 0.8. Uploads after a
[deep drop](bug_slow_recovery_from_a_deep_drop.md) of the relay's rate are a separate bug.
