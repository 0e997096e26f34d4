# A stream that was written and closed vanished when it was refused

**Found by** the independent, model-run tests of the core, the clients and client histories.

**Symptom.** After `connect(address, message).close()`, a refusal lost the message with no error or log
line: 50 of 50 to `SERVICE.any` when the nearest office's server host was down, and about a round trip's
worth in each graceful restart.

**Cause.** Both ends took the transport's acknowledgment for delivery. The opener destroyed the stream and
its retained data, so a refusal found nothing to move. The acceptor detached the stream, so it sent no refusal.

**Fix.** An opener's stream is finished only once it is accepted, and the opener reports its close only then.
Until then the peer sees a clean end and "stopped reading". The alternative, to keep closed streams attached
at the acceptor, would leave a new opener waiting for ever on 0.2.0, which never answers them. A complete
message stays in the backlog when its session ends, as before, and that end is not reported as a refusal.
If a closed stream fails for good, the daemon logs it: `close` never waits, so no call can report it.

**Cost.** One more state frame in each direction for such a stream. The sender keeps the message in memory until
the accept. A 0.2.0 acceptor needs [the close earlier](bug_closed_message_lost_at_older_acceptor.md).

**Tests.** `ClosedStreamTest`; `test_refused_message_moves_to_another_office` and
`test_message_that_no_node_accepts_is_logged` in `tests/process/test_closed_streams.py`, which fail on 5a67d10.
