# A refused or delayed put from or to 0.2.0 overwrites a later one (partly open)

**Found by** reading the code while [ordering puts by their start](bug_refused_put_lost_its_position.md).

**Symptom.** A put of 0.2.0 is refused. A later put is confirmed, and the first one's retry then replaces it.

**Cause.** A client of 0.2.0 does not report a put's age, and its retry equals a first attempt. A server of 0.2.0
neither asks for the age nor keeps a history.

**Fix, for refusals by a current share server.** The transfer ID is the same in each attempt. The server now reads a
request before it refuses it, and keeps the time of each ID's first arrival in its history. The retry is ordered by that
time, also after a restart of the daemon.

**Cost.** Up to 256 more threads. A stream that sends no request is refused 1 s later. Beyond either bound, and after a
reboot or the loss of the history, the first arrival is unknown.

**Fix, for a current sender and a server of 0.2.0.** That server makes a put wait by refusing it, and forgets it. The sender
sees refusals and then `ACCEPT`, whether or not a later put ran between them. A listing does not tell either: it has the sources'
times, and the earlier writer changes the tree too. So a sender that was never asked for its age now fails at its first `ACCEPT`
if it was held up and the destination has data. With the released 0.2.0 as the server, a refused put of a file and one of a tree
each overwrote a later put before this change. Now both fail, leave nothing behind, and can be repeated.

**Cost.** Until its server is upgraded, a put over existing data that waits for more than 0.5 s fails instead of taking its turn.
Puts that have begun to write still resume. So do those to a missing or empty destination, which overwrite nothing, although they
can recreate what a later `--delete` removed.

The independent, model-run review found that such a put waited only to fail, and that its `ACCEPT` could cancel the interrupted put
before it. It now fails after 0.5 s of waiting for a lock if a listing shows data at its destination. A listing omits staged data, so
if that is all there is, or in the first second, a restart of the server can still fail both puts. The review also showed the cost
with no second put: after a restart of the server, or behind the lock of its own killed predecessor. That stays, because the sender cannot
tell these from a later put, and a failure that can be repeated is better than a lost put.

**Why the rest has no fix.**

- *From 0.2.0, if no earlier request reached the share server*, as after a refusal at `max_streams` or a delay. Take two
  runs: in one, put A starts before put B and arrives after it; in the other, A starts after B. A request of 0.2.0 has a
  random ID and neither a time nor an attempt count, so the server receives the same bytes at the same times. It must
  accept A in the second run, and so accepts it in the first. A capture of four attempts of the released command showed
  identical bytes. Only refusing every put of 0.2.0 over existing data would close this, and releases are promised to work together.
- *To 0.2.0, if a tree's first request is delayed after it was sent.* That server sends nothing between the request and `ACCEPT`,
  and walks the whole destination under its lock meanwhile. A late `ACCEPT` after a pause therefore equals one for a large tree.
  A limit would fail every put to such a tree, however often it was repeated.

**Test.** `test_refused_put_of_an_old_release_does_not_undo_a_later_one` sends the messages of 0.2.0 to a current server, and
`test_delayed_put_replaces_nothing_at_an_old_server` those of its server to a current command. Each has cases that are
expected to fail.
