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

**Why the rest has no fix.**

- *From 0.2.0, if no earlier request reached the share server*, as after a refusal at `max_streams` or a delay. Take two
  runs: in one, put A starts before put B and arrives after it; in the other, A starts after B. A request of 0.2.0 has a
  random ID and neither a time nor an attempt count, so the server receives the same bytes at the same times. It must
  accept A in the second run, and so accepts it in the first.
- *To 0.2.0.* That server makes a put wait by refusing it, and forgets it. A current client sees "another transfer is
  writing" and later `ACCEPT`, whether or not a later put ran between its attempts. A listing does not tell either: it has
  the sources' times, and the earlier writer changes the tree too. The client could only fail every put that had to wait,
  which would break the promise that overlapping puts take turns in each such run.

**Test.** `test_refused_put_of_an_old_release_does_not_undo_a_later_one` sends the messages of 0.2.0 to a current server.
Its case of `max_streams` is expected to fail. The other direction has no test.
