# Several readers waited two minutes for a stalled office

**Found by** an independent, model-run review.

**Symptom.** When an office's disk stalled, a lone `get any:` moved to another office, and three readers only after 2 minutes (S8).

**Cause.** The tracker still answered. To a reader, a silent origin looks like one whose uplink thousands share, so its timeout is long.

**Fix.** The origin knows the difference, and sends `STALL` when none of its reads has ended for 5 s. A command that has another office leaves once it has had no piece for 5 s, and keeps using peers there. One with a named office waits as before.
A shorter timeout would have sent a starved crowd to the origin's streams. The frame is sent once, because repeated ones would keep the origin from counting as silent.

**What remains.** Only the origin's own 48 readers get the frame. The others follow when they take those positions, or lose their sources. That was not measured.

**Test.** `test_several_readers_leave_an_office_whose_share_stalls`.
