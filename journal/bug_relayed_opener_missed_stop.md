# A home's graceful restart failed relayed clients' new streams

Found by the independent, model-run test of histories. They got `outcome_unknown`.

**Cause.** Only link neighbours were told of the stop.

**Fix.** An extension frame tells the other openers. A node with neither link nor session still gets no
notice. Its cost was not measured.

**Test.** `PeerRestartTest`. [The remaining case](bug_stream_between_processes_was_unknown.md) has its own fix.
