# An unaccepted anycast stream failed after 10 s

Found by the independent, model-run test of relays. Its office died with the stream in a backlog.

**Cause.** A transport acknowledgment ended the open timeout.

**Fix.** That timeout now lasts until the accept. Its cost was not measured.

**Test.** `UnacceptedAnycastTest.StreamFailsWithinThreeSecondsOfOfficeFailure`, which sees `timeout` after
9.9 s without the fix. The original case passed on real daemons.
