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

**250 ms, and shared offices.** A start 2 s after the exit still failed up to 3 requests in 28 of 30 seeds, and up to 76 at a shared office,
whose silent links drop most messages. Checks that overlap, every 100 ms, saved none of them. Three changes shorten the reconnection instead:

- The opener also queries the peer's record every 150 ms. The reply has the new setup key, so the first hello succeeds.
- A record with another setup key replaces a silent link, as the answer "unknown link" does.
- The session then probes its direct circuit at once, instead of at its backoff.

No request then failed in 120 simulated runs, half of them at a shared office and half with 1% loss.

**Real daemons at 250 ms.** In the independent, model-run review, a start 1.95 s after the exit still failed a request in 7 of 12 restarts.
A packet capture showed a startup of only 20-80 ms, and a wasted round trip. If "unknown link" arrived before the new record, the session's
probe followed a hello for the old setup key and was lost. The next one waited until the second link was up. The simulator does the same, but
its test had used an outage at which the record arrives first.

The session now also probes when the record of a new process arrives. The review's script then passed 3 of 3 runs, beside 0 of 3 without that.
Simulated starts up to 2.15 s after the exit failed no request, and one of 480 runs with 2% loss failed some.
`RequestsWaitForASlowStartAtTheLongestRoundTrip` covers eleven outages, of which ten failed.

**Tests.** `GracefulRestartTest.RequestsWaitFor*` and `RequestsWaitTwoSecondsAtTheLongestRoundTrip`. On real daemons at 60 ms, with a start
2.0 s after the exit, none of 3,487 requests failed in six restarts.
