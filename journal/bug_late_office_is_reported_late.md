# The failure of a late office was reported after more than 1 s

**Found by** the simulated campaign: `--anycast` seed 15000201.

**Symptom.** A stream to `SERVICE.any` that opened 1.3 s after an office's failure still went there, and got `unreachable`.

**Cause.** The office's uplink had a long queue. Its queued heartbeats still arrived after the failure, and its monitors then
waited 1.0-1.15 s instead of 0.4, for their inflated round trips and for its lateness. The report came after 1.5 s.

**Fix.** Those margins end 0.82 s after the last heartbeat was sent, as its measured delay shows. The timeout of an idle office remains the minimum,
so a queue of over 0.4 s that outlasts its office still delays the report.

**Cost.** A distant monitor, or one behind a queue, reports an overloaded office falsely after a shorter silence: 0.72 s instead of 0.96 s at a
round trip of 250 ms. A health check ends such a report.

**What stays open.** Until such a queue has drained, every other node receives the same as if the office still ran. So only a report of the living
office could come in time. Ignoring the heartbeats that have queued for over 0.3 s was tried. It helped a home that was idle. One that uses the office
disproves that report with a health check, and its stream failed as before.

**Tests.** `LatePeerTest.StreamsLeaveALateOfficeOneSecondAfterItsFailure` failed without the fix. `StreamsLeaveAFailedOfficeWhoseUplinkHasALongQueue`
is an expected failure.
