# A node that caught up delivered a revoked member's held streams

**Found by** the independent, model-run tests of membership and of client histories.

**Symptom.** After `ca revoke` had exited with 0, a node that started without the revocation held the member's
requests, learned of the revocation, and passed them to its services.

**Cause.** The certificate was checked only in the handshake. A revocation closes sessions from a timer, which
ran after the held streams were released, and which never reached a stream that its opener had closed.

**Fix.** The stream table keeps the opener's certificate until the accept. It is checked when the stream goes
to its listener, and again in `Accept`, before which no byte is readable.

**Cost.** Two lookups in the revocation set for each incoming stream.

**Test.** `test_held_streams_of_a_revoked_member_reach_no_service` in `tests/process/test_closed_streams.py`,
which fails on 5a67d10.
