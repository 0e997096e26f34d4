# A stalled get missed an office that began to share later

**Found by** an independent, model-run test, as a lead.

**Symptom.** If the only office of a `get any:` stalled, and another then offered the share, the `get` kept waiting: for the 30 s of its stream, or the 2 minutes of its swarm.

**Cause.** Whether another office exists was decided once, at the start of the attempt. The origin's `STALL` frame, which is sent once, was ignored if there was none.

**Fix.** While it is stalled and knows no other office, the command asks its daemon again, at most twice a second. It remembers the frame until the origin's next piece.

**Test.** `test_readers_leave_for_an_office_that_shares_only_after_the_stall`.
