# A library's clean close() reset a TCP server

**Found by.** The independent, model-run test of clients and connectors.

**Symptom.** A server that sent a greeting before it read got EPIPE, and stored 0 of 50 messages.

**Cause.** A close also stops reading, and the bridge reset its socket for that even though no input had been
lost.

**Fix.** After a clean end with nothing discarded, the bridge closes in an orderly way. The kernel answers
later input with a reset, as for a direct client that has closed.

**Test.** `test_library_close_does_not_reset_a_server_that_greets_late`.
