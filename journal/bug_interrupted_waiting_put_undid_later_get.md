# An interrupted waiting put deleted the file of a later get

**Found by** the independent, model-run review of the second transfer fixes.

**Symptom.** A `put --delete` waited, and a later get at the office waited for it. The put's home stopped, and the get
exited with 0. The home returned, and the put deleted the file and exited with 0.

**Cause.** The put's ticket ended with its stream. A get leaves no record in the upload history, and a put that has
only waited has no `owner` to revoke.

**Fix.** The upload queue holds the ticket until the put starts to write or is superseded, and restores it after a
restart. If a later get waits when the put's 10 s have ended, the daemon supersedes the put, saves the queue, and then
releases the ticket.
Removing a put as soon as its stream was reset was tried, and failed waiting puts in a graceful restart of the office.

**Cost.** A get waits about 10 s for a disconnected put. The put then fails, even if that get never writes. Beyond 128
such puts, the earliest fail without a get. After a cancelled waiting put, a get retries for about 250 ms. The daemon
has one more thread. A get that tests the tickets in the instant when its own daemon stops or starts sees none, and
[supersedes the put](bug_refused_put_overwrites_later_get.md).

**Test.** `test_interrupted_waiting_put_does_not_undo_a_later_download`.
