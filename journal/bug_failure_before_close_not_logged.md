# A message that failed before its close vanished with no log line

**Found by.** One failure of `test_message_that_no_node_accepts_is_logged` on a loaded machine.

**Symptom.** `connect(address, message).close()` lost the message with no error and no log line if the refusal
reached the daemon before the close did, or if the open failed at once.

**Cause.** The daemon logged only streams that failed after their close. The client had closed its channel by the
time that the failure frame arrived.

**Fix.** The daemon also logs the close of a stream that has failed unaccepted, and every library stream that fails
to open.

**Cost.** A failure that the application did see can be logged too, at most once a second for each error name.

**Test.** `test_message_that_fails_before_its_close_is_logged`.
