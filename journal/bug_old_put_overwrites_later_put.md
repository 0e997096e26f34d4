# A refused or delayed put from or to 0.2.0 overwrites a later one (open)

**Found by** reading the code while [ordering puts by their start](bug_refused_put_lost_its_position.md).

**Symptom.** A put of 0.2.0 is refused at its member's limit. A later put is confirmed, and the first one's retry then
replaces it.

**Cause.** A client of 0.2.0 does not report a put's age, and its retry equals a first attempt. A server of 0.2.0
neither asks for the age nor keeps a history.

**Tried.** No code. A current server could remember the transfer IDs that it refuses, but a refusal may precede the
request, and delays and refusals by the transport would remain. Upgrading both nodes ends the bug.

**Test.** `test_refused_put_of_an_old_release_does_not_undo_a_later_one`, expected to fail. It sends the messages of
0.2.0 to a current server. The other direction has no test.
