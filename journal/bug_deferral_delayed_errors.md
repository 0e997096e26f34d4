# A deferred session delayed its streams' errors

**Found by** a review of [the change](draining_queues.md#sessions) that made deferral the default. It was known issue O18, a regression since 0.3.0.

**Symptom.** If an office failed or stalled while a stream waited for its retry time, `unreachable` came after 4.8 s, or `overloaded` after 3.5 s. P2 and P5 allow 3 s.

**Cause.** The last attempt began up to 2.2 s after the open, with a full timeout of its own. Its data left with the handshake, so no earlier error could have been both true and safe to retry.

**Fix.** A deferred stream sends nothing until the office has answered its session. If it has sent nothing 2.75 s after its open, `StreamDispatcher` refuses it with `overloaded`, wherever it waits.
The handshake goes on, so the application's retry finds a session. A stream that waits for a graceful restart keeps its 2.9 or 3.9 s, and closed streams and transfers have no such limit.

| Option | Assessment |
|---|---|
| Keep the open time for the last attempt | It leaves 0.6 s for two handshakes, and a running office would be reported as `unreachable` |
| Shorten the deferral | 0.2 s would fit, which ends the gain |
| Open the session without a stream | Routing looks for no route then. Holding the stream inside the session needs one flag instead |

**A crash reads as `overloaded`.** An office that crashes 0.8 s before the deadline and one that stalls then send the same packets until the deadline: none. Either gets the error that is true of both.
If the office fails after it has answered the session, the stream has had a route, and its 2.8 s count from that attempt.

**Cost.** One more round trip for a deferred stream. The gain for cold starts remains. Cells are failed streams of about 3,900 for seeds 1 to 3, in `vantage-sim --single-core --start-spread 20` with
600 homes, 13 offices and the busiest office's share of `cold_start`. None was `unreachable`.

| CPU time of a datagram | Before | After |
|---|---|---|
| 100 us | 0, 4, 9 | 1, 15, 11 |
| 120 us | 88, 99, 99 | 67, 86, 68 |
| 140 us | 268, 306, 251 | 242, 276, 228 |

We had expected more refusals. The likely reason for fewer is that a retry no longer carries data, which the office would have to hold or drop.

**Test.** `SessionRefusalTest.DeferralDoesNotDelayTheErrorOfAFailedOrStalledPeer`.
