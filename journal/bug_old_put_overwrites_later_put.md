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

**Fix, for a tree whose request is delayed on its way to a server of 0.2.0.** That server sends nothing between the request and
`ACCEPT`, and walks the whole destination under its lock meanwhile, so a limit on that time would fail every put to a large tree. But a
walking server answers other requests, and a paused or unreachable one does not. After 1 s of silence the sender now requests a listing.
If neither request is answered within 3 s, the put counts as held up. With the released 0.2.0 as the server, a put whose daemon
was paused for 3.5 s overwrote a later one before, and now fails. One whose walk `strace` slowed to 4.5 s still succeeds.

A delay of under 3 s stays undetected there, for files too. A first stream to a distant server can take that long without any
fault, so a lower limit would fail plain puts.

**Why a put from 0.2.0 has no fix, if none of its requests reached the share server,** as after a refusal at `max_streams` or a pause.
Take two runs. In the first, put A starts, is held up, and arrives after put B is confirmed. In the second, A starts after B is
confirmed: plain use, which must succeed. The released command sends no time and no attempt count, and its ID is random. If it is held
up before it connects, its state differs only in the start of its retry timeout, an hour by default. It therefore answers any
sequence of server messages equally in both runs, and a server that accepts A in the second accepts it in the first.

| Attempt | Result with the released command |
|---|---|
| Compare the requests | 7 fresh puts and 6 whose daemon was paused for 5 s sent identical bytes, except for the ID |
| Refuse once, and infer the attempt count from the doubling retry delay | Fresh puts returned after 118-186 ms, held ones after 135-181 ms. A fresh put with `--retry-timeout 0` failed |
| Refuse a put of 0.2.0 for some time after another transfer to its path | Not built: it fails the second run for that time, and a longer pause passes it |

Upgrading the sender ends this case.

**Test.** `test_refused_put_of_an_old_release_does_not_undo_a_later_one` sends the messages of 0.2.0 to a current server, and
`test_delayed_put_replaces_nothing_at_an_old_server` those of its server to a current command. Each has cases that are
expected to fail.
