# A stream to `SERVICE.any` failed late if its first packets were lost

**Found by** the `--anycast` campaign on real daemons, with seed 77303, in an independent, model-run test.

**Symptom.** Streams that no server had seen failed after 3.4 to 5.2 s, and some after 11 s. Each had opened just before its office's input was cut, while its relay was failing.

**Causes.** A later packet had passed on another route, so the stream no longer counted as new.

1. Its 2.8 s then counted from the session's stall. The office's output still arrived and counted as progress, so the stall was dated 1.2 s after the cut.
2. Any frame opens a stream. The office had accepted some of these streams without their first bytes, which gave them `stall_timeout_s`.

**Fix.** While its session is stalled, a stream to `SERVICE.any` whose first data is unacknowledged fails 2.8 s after its opening, accepted or not. A connection that first writes after its accept keeps `stall_timeout_s`, so that it survives a short outage.

Dating every stall by acknowledgments was not tried. It would also move the timeouts of established streams, which the campaigns show to be right.

**Test.** `AnycastRecoveryTest.RequestWhoseStartWasLostFailsWithinThreeSecondsOfItsOpening`, for the second cause: 10.1 s without the fix. The first has no test of its own.
Seed 77303 had no late error in 270 faults afterwards, against seven streams in 300 before.
