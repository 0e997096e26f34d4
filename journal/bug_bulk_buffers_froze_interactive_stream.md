# Bulk send buffers froze an interactive stream

**Found by** the independent, model-run test of the core.

**Symptom.** Beside 12,000 bulk streams to one peer, a stream of single bytes stood still for 26 s.

**Cause.** The bulk streams' buffers reached the peer's 256 MB, at which every writer waited. Writers were woken
in the order of their handles, so the newest stream was always last.

**Fix.** An interactive stream may buffer 16 KB in the first half of the margin above that limit. Writers are
woken in the order in which they began to wait.

**Cost.** Received data can find half of that margin used.

**Test.** `StreamStarvationTest.InteractiveWriterPassesBulkWritersThatWaitForMemory`, which fails without the fix.
