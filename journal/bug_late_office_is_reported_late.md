# The failure of a late office is reported after more than 1 s (open)

**Found by** the simulated campaign: `--anycast` seed 15000201.

**Symptom.** A stream to `SERVICE.any` that opened 1.3 s after an office's failure still went there, and got `unreachable`.

**Cause.** The office's uplink had a long queue. Its queued heartbeats still arrived after the failure, and its monitors then
waited 1.0-1.15 s instead of 0.4, for their inflated round trips and for its lateness. The report came after 1.5 s.

**State.** No fix was built. Without that margin, monitors would report every overloaded office as down.

**Test.** `LatePeerTest.StreamsLeaveALateOfficeOneSecondAfterItsFailure` is an expected failure. Without the lateness, its stream succeeds.
