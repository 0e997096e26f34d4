# An outage of 2 s failed an anycast stream that waited for its accept

**Found by** the independent, model-run test of the core. It followed from [an earlier fix](bug_unaccepted_anycast_stream_failed_late.md).

**Symptom.** Ten homes were offline for 2.2 s while their requests waited in a listener's backlog. Six got `unreachable`.

**Cause.** Until its accept, such a stream had a timeout of 2.8 s, and an idle session dates a stall up to 1.7 s back.
Silence cannot tell a failed office, which needs that prompt error, from an outage of the home, which the stream must survive.

**Fix.** Once the office has acknowledged the stream, the short timeout applies only while the opener holds a notice of that
office's stop or failure. Otherwise the stream has its service's stall timeout.

**Cost.** If nobody reports the office's failure, the error comes at the stall timeout, as in 0.2.0.

**Test.** `UnacceptedAnycastTest.StreamSurvivesOutagesOfItsOpener` failed without the fix.
