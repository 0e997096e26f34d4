# At exactly `max_streams`, admitted streams failed when they waited or moved

**Found by** an independent, model-run test: 8 of 8 streams failed with `overloaded` during an office's graceful restart.

**Cause.** A move creates the new stream before it destroys the old one, and the new one had to pass the limit.

**Fix.** A replacement keeps the old stream's slot.

**Test.** `AnycastTest.StreamThatFillsMaxStreamsStillMoves`.
