# Revoking a retired office reset its former homes' streams

**Found by** the independent, model-run test of membership. They had been opened after the move.

**Cause.** Sessions were judged by their first certificate.

**Fix.** A session also stands if the peer's record has a valid certificate of the same enrolment. A home
that accepted a session may lack the opener's new record, and then still ends it.

**Test.** `test_moved_home_keeps_its_streams_and_survives_a_restore`.
