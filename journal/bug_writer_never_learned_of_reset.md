# A client that only writes never learned of the server's reset

**Found by.** The independent, model-run test of the connectors.

**Symptom.** With 1 MB unread at the client, its writes still succeeded, and were discarded, 150 s after the
server's reset.

**Cause.** The timeout applied only once the socket had taken all output, so that the reset was known. Behind a
full flow-control window, the daemon knows only that the peer has stopped reading.

**Fix.** `DrainTimeout` no longer asks how the output ends. An application whose input is discarded, and that still
writes 60 s after its last visible read, gets a reset.

**Cost.** Such an application also loses the rest of a reply that would have ended cleanly. Direct TCP loses that
at its first write after the server's close.

**Test.** `test_data_before_a_reset_waits_for_a_reader_but_not_for_a_writer`.
