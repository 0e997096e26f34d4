# A session discarded the reply that a draining relay was delivering

**Found by** the simulated campaign: `--outages` seeds 44000219, 45000141, 47000083 and 48000233, about one mesh in 400.

**Symptom.** An accepted request failed as `unreachable`, although its relay forwarded for another second.

**Cause.** At the relay's notice, routing moved to the standby and removed the circuit at once, with the answer still in flight. In each of
these seeds the standby had failed or begun to refuse at the same moment. The first two were traced on the commits at which they failed.

**Fix.** The former route already kept its circuit for a second, but only if that counted as working. Now only a failing one is removed.

**Test.** `FailoverTest.ReplyArrivesThroughADrainingRelayWhileTheOthersArePaused`, which fails without the fix.
