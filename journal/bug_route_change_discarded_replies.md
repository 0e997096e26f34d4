# A change of route discarded the replies in flight

**Found by** tracing `OfficeStopsProbingCircuitsThatTheOpenerHasDropped`, which failed with 4 of 14 other start times of
its nodes.

**Symptom.** When a session returned from a relay to the direct path to a large office, the opener rejected every packet
that was still on the relay. Those replies waited for a retransmission.

**Cause.** Such a session has no standby, so the old circuit lost its last role and was removed at once. The responder
hears of the change only half a round trip later.

**Fix.** A working circuit stays for 1 s after it has stopped being the route.

**Test.** `ReturnToTheDirectPathDiscardsNoReplyInFlight` counted 31 rejected packets without the fix. Both tests pass with
24 other start times.
