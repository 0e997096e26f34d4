# An unaccepted stream ignored its service's stall timeout

**Found by** the independent, model-run test of the core, which saw it fail at 10 s instead of 300.

**Cause.** The opener learned the timeout from the acceptor's first frame, which an unaccepted stream did not send.

**Fix.** After 25 ms without an accept, the acceptor sends the timeout in an extension frame, retransmitted like a
state frame. It does not imply the accept. A 0.2.0 opener skips it, and still gets the timeout with the accept.
An unaccepted stream to `SERVICE.any` keeps its limit of 3 s.

**Cost.** One small packet for such a stream, only if its service has its own timeout.

**Tests.** `ClosedStreamTest.UnacceptedStreamHasTheStallTimeoutOfItsService` and
`test_unaccepted_stream_has_the_stall_timeout_of_its_service`.
