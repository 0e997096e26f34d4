# `vantage nc` turned a TCP reset on its stdin into a clean end

**Found by.** The independent, model-run test of the connectors.

**Symptom.** With one TCP connection as stdin and stdout, the server took a truncated upload for a complete one in
1-2% of resets.

**Cause.** Linux reports a socket's error once. If the write to stdout took it, the other thread's `read` returned
0.

**Fix.** An end of stdin is passed on only if no write to stdout has failed. Once stdout has hung up, a write in
progress cannot block, so the check waits for its outcome.

**Test.** `test_reset_of_a_duplex_socket_is_no_clean_end`, which orders the two threads with a preloaded library.
