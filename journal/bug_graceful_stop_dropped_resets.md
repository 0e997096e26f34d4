# A graceful stop reset only about 100 streams per peer

**Found by** the independent, model-run test of the core.

**Symptom.** After SIGTERM with 500 idle connections, 397 stayed open at the other end until their stall timeout.

**Cause.** The daemon exited in the turn in which it had reset its streams. Since
[masses of resets are paced](bug_resets_blocked_session.md), most had not left by then, and a lost one was never repeated.

**Fix.** The daemon exits once its resets are acknowledged, or after 0.5 s in which none was.

The review of that fix found that one suspended home made the wait take 1 s, so that other homes' new streams failed in a
quick restart. Sessions without a working route are therefore not awaited.

**Cost.** A stop with open streams takes one more round trip.

**Tests.** `test_sigterm_resets_every_open_stream`, which failed without the fix, and
`ResetForAnUnreachablePeerIsNotAwaited`.

## The wait grew with the number of streams

A later model-run check saw one stop take over 6.5 s under load. The phases before the resets take 5.5 s, and this wait has no bound
while acknowledgments arrive. Each reset carried a reason of 32 bytes beside 5 bytes of frame. Resets beyond the first 64 now omit it.

| Time to exit, real daemons, 100 ms round trip, 4 downloads | Before | After |
|---|---|---|
| No other stream | 5.6 s | |
| 10,000 idle streams of one home at 20 Mbit/s | 6.1 s | 6.0 s |
| The same at 2 Mbit/s | 13.4 s | 6.0 and 6.6 s |

A fixed deadline was rejected, because it would bring back the bug above. The test is `ManyResetsCrossASlowLinkInASecond`.
