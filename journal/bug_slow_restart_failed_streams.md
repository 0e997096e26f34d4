# A restart 1.8 s after a graceful stop failed new streams

Found by the independent, model-run test of clients: 21 requests in three restarts, at a round trip of 60 ms.

**Cause.** A stream waited 2.5 s, which also had to cover the stopping phase of 0.5 s, the backoff of the health check's
retransmissions, and four round trips for the link and the session. A stream that left at the end of its wait also kept its
open time, so at 200 ms it failed before its answer could arrive, and was not safe to retry.

**Fix.** A stream waits 2.9 s for a peer that restarts. Its opener
sends that peer a small message every 50 ms meanwhile. The stream's timeouts then start anew.

**Cost.** If no process follows, the error comes after 2.9 s instead of 2.5 s.

**Long round trips.** At 200 ms, a start 1.5-2 s after the exit still failed the 3-23 requests, of 50 a second, that opened around
the start of the stopping phase. Waiting 4 s once a link to the next process is up broke P2 on a route that drops large packets
(fault seed 969). So a stream now waits 3.9 s only if it had a route, because the old process answered a 900-byte check after the
stream opened, and if the next process has appeared. A stopping peer is checked once per round trip, so that its last answer is late.

**Still open.** At 250 ms, a start 2 s after the exit fails the 3-7 requests that open just after the exit. They are safe to retry.
They never had a route, and four round trips to the next process end after P2's 3 s. Checks that overlap, every 100 ms, saved none of them.

**Tests.** `GracefulRestartTest.RequestsWaitFor*`; the last is an expected failure. On real daemons at 60 ms, with a start
2.0 s after the exit, none of 3,487 requests failed in six restarts.
