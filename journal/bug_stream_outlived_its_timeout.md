# A request waited for another service's stall timeout

Found by the independent, model-run test of the core and of histories. Beside a stream with a timeout of 300
s, requests had no error after 60 s.

**Cause.** An unanswered stream that no longer counted as new was failed only by its session's close.

**Fix.** Every stream has a deadline from its own timeout. An acceptor whose large packets are dropped tells
the opener in a small one. Its cost was not measured.

**Test.** `StallTimeoutTest`.
