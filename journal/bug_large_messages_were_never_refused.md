# An overload by large messages was never refused

**Found by** an independent, model-run test of the daemon.

**Symptom.** A home on 10 Mbit/s asked for 75 replies of 50 KB a second. Of 1,500, none was refused, 56 completed, and the others still waited
10 s later. Requests of 40 KB were refused in time, but used an eighth of the link.

**Cause.** Admission counted only the interactive priorities. The waiting messages then became bulk and shared the link equally, so none ended.

For 40 KB, the route's delay was that of the last packet, which had waited for its own message. It exceeded the target, so streams were refused, and no
packet renewed it.

**Fix.** [`MessageAdmission`](large_message_admission.md) bounds the queue of large messages: about 450 complete in either direction, and none is left waiting.
In an overload, a route with nothing in flight has no delay.

**Tests.** `test_large_message_overload.py`, `MessageAdmissionTest`, `RouteWithNothingInFlightHasNoDelay`.
