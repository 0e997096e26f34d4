# The daemon crashed on resuming from a suspend

**Found by** the independent, model-run test of the core.

**Symptom.** A home sent requests to `SERVICE.any`, lost its network, and was suspended 0.4-1 s later for 125 s. On resuming,
3 of 16 daemons died with SIGSEGV.

**Cause.** After 120 s of silence, opening a stream enforced the session's stall timeouts within the call. The loop that moves
unsent streams to another office opens a health check, so the streams that it was visiting were detached under it.

**Fix.** Opening a stream never fails another. Only the session's timer enforces the timeouts, and that method is now private.
The new stream uses the old session, and restarts on a new one if the peer has closed that, as after a shorter suspend.
The dispatcher's loop over waiting streams opens streams too, and has the same protection. The loops that fail streams open none.

**Cost.** The first stream after such a suspend can take one more round trip.

**Tests.** `AnycastRecoveryTest.HomeResumesFromSuspendThatFollowsAnOutage` crashed without the fix, and
`FailoverTest.FirstOpenAfterSuspendSucceedsAndFailsNoStreamWithinTheCall` failed.
