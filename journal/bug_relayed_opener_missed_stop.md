# A home's graceful restart failed relayed clients' new streams

Found by the independent, model-run test of histories. They got `outcome_unknown`.

**Cause.** Only link neighbours were told of the stop.

**Fix.** An extension frame tells the other openers. A node with neither link nor session still gets no
notice. Its cost was not measured.

**Test.** `PeerRestartTest`. The remaining case, which the independent, model-run test of the core showed on real daemons,
is the expected failure `GracefulRestartTest.FirstRelayedRequestWaitsForNextProcessOfHome`. No fix was tried: the new process
would need proof of when the old one stopped accepting, or every home would have to hear of every stop.
