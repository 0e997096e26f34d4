# A stream to `SERVICE.any` failed late if its first packets were lost

**Found by** the `--anycast` campaign on real daemons, with seed 77303, in an independent, model-run test.

**Symptom.** Streams that no server had seen failed after 3.4 to 5.2 s, and some after 11 s. Each had opened just before its office's input was cut, while its relay was failing.

**Causes.** A later packet had passed on another route, so the stream no longer counted as new.

1. Its 2.8 s then counted from the session's stall. The office's output still arrived and counted as progress, so the stall was dated 1.2 s after the cut.
2. Any frame opens a stream. The office had accepted some of these streams without their first bytes, which gave them `stall_timeout_s`.

**Fix.** While its session is stalled, a stream to `SERVICE.any` whose first data is unacknowledged fails 2.8 s after its opening, accepted or not, with the correction below. A connection that first writes after its accept keeps `stall_timeout_s`, so that it survives a short outage.

Dating every stall by acknowledgments was not tried. It would also move the timeouts of established streams, which the campaigns show to be right.

**Test.** `AnycastRecoveryTest.RequestWhoseStartWasLostFailsWithinThreeSecondsOfItsOpening`, for the second cause: 10.1 s without the fix. The first has no test of its own.
Seed 77303 had no late error in 270 faults afterwards, against seven streams in 300 before.

## The first fix failed queued streams

**Found by** an independent, model-run test. A home opened 400 streams whose first data needed over 3.5 s of its uplink. An outage of 0.7 s then failed 160 to 250 of them at once, in 5 of 6 runs, against none before the fix.

**Causes.** Both counted a stream's wait in its own node's queue, on a working route, as a wait for a route.

1. The new rule applied as soon as a stall began, and counted from the opening.
2. An unsent stream that returned to the dispatcher kept its opening time, and so had used up its 2.5 s there. Release 0.3.0 has this too.

**Fix.** Both count from the last large packet that passed, if the stream was at least 1 s old by then. The first also counts from the stream's first packet, and never from later than the stall's start.
On real daemons, none of seven homes then lost a stream to an outage of 0.7 or 1.5 s, or to the loss of all relays but one.

**What failed.** Without the minimum age, seed 77303 had 19 errors after 3.2 to 3.4 s. The streams had waited 0.6 s for a failover, and a large packet passed just before their office failed.

**What remains.** A younger stream counts from its opening, so it can fail after 1.8 s without a route.

**Tests.** `AnycastRecoveryTest.QueuedUploadsSurviveShortOutage` fails with either cause, and `BriefRecoveryDoesNotExtendTheTimeoutOfYoungRequests` without the minimum age.

## An outage of 2 s still failed the unsent streams

**Found by** the same test. **Cause.** On 1 Mbit/s, the dispatcher's 2.5 s ended before the office was known to answer again. Streams to a named office survived the same outage, because they are no longer new once a large packet has passed.

**Fix.** An unsent stream that has queued for 1 s on a working route is no longer new either. It waits for an office until `stall_timeout_s` after that route's failure, and each office that it tries gives it the full 2.8 s.

| Real daemons, 400 uploads on 1 Mbit/s | Unsent streams that fail, before | After |
|---|---|---|
| Outage of 2 s, two homes | 203, 180 | 0, 0 |
| Outage of 5 s | 185 | 1 |

**What remains.** After 5 s, the 17 or 18 streams whose first data was under way fail, as documented. With several offices, the streams that leave for another during the outage do too. The backlog is admitted anew when it moves,
so 80 of 400 simulated uploads got `overloaded` with three offices, and none with one.

**Cost.** If no office returns, such a stream fails after 10 s instead of 2.5.

**Test.** `AnycastBacklogTest`.
