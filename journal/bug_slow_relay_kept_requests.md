# A relay whose rate had collapsed stalled streams

**Found by** the independent, model-run test of the core, as a lead. Reproduced in the simulator.

**Symptom.** A relay fell to 0.05-0.3 Mbit/s behind a deep buffer. Streams stalled for over 7 s, although their standby worked.

**Cause.** The circuit's timeouts grew with the queue, so it did not fail. Routing ignores a queue on the first hop, which may be on the
node's own access link. After a change of route, what was in flight on the old one waited for that circuit's timeouts too.

**Fix.** A delay of 0.4 s makes the session probe its other circuits. If a disjoint one answers that much sooner, the queue is the relay's, and the
session leaves at once. Requests on a former route are sent again at an age of 0.7 s plus a round trip.

In 240 runs at 0.05-1 Mbit/s, the second change alone left stalls of up to 11.3 s. With both, the longest is 2.3 s.

**Cost.** One probe per circuit every 1.2 s behind such a queue. A few requests can still be refused before the session leaves, and it tries the relay again later.

**Test.** `SlowRelayTest.RequestsLeaveARelayWhoseDownlinkHasCollapsed` failed without the fix.
