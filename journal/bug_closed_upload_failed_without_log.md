# A closed upload lost its tail with no log line

**Found by.** The independent, model-run tests of the core and of the clients.

**Symptom.** `write` and `close` succeeded on an upload that the network limited. The receiver then crashed, or the
sender's daemon stopped, and neither a call nor the sender's log reported the loss.

**Cause.** The local API closes a stream only after the core has taken its last byte, and the core logged only
streams that failed after that close or before their accept.

**Fix.** A failure marks a stream whose output it discards, in the core or in the local API, and `Close` logs a marked
stream. The order of the two no longer matters. A stopping daemon also dropped a forward's unsent input without a log
line, although an application that has closed its socket sees no reset. That is logged too.

**Cost.** A failure that the application did see can be logged too, at most once a second for each error name.

**Tests.** `test_upload_that_fails_around_its_close_is_logged` and the two `test_graceful_stop_logs_*` tests.
