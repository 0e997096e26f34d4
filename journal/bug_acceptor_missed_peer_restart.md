# The accepting end missed the opener's restart

Found by the independent, model-run test of histories, of operations and of the core. It got `timeout` after
the whole stall timeout, and 64 restarts exhausted the session limit.

**Cause.** Nothing closed the sessions of an earlier process.

**Fix.** A completed handshake closes the opener's earlier sessions, and a record of a new process closes a
stalled one. Its cost was not measured.

**Test.** `PeerRestartTest`.
