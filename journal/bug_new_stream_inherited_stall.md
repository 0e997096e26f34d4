# A new stream got `timeout` within a second

Found by the independent, model-run test of the core. A third of the streams on idle sessions failed although
two relays worked.

**Cause.** An idle session looks for no route, but its stall timeout ran and closed it.

**Fix.** A stream's timeout counts from its creation at the earliest, and the stream wakes routing. Its cost
was not measured.

**Test.** `StallTimeoutTest`.
