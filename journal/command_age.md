# The precondition starts with the command

**Problem.** The manual promises that a transfer replaces only entries that are "as they were at its start". The code compared with an
*observation*, which came later: after the request's way to the server, after a refusal, after the wait for another transfer, and for
each entry after the walk before it. A rule patched over the gap: after 10 s without progress, a transfer replaced nothing. That was wrong in
both directions. A put that was delayed by 3 s replaced a later, confirmed one, and 17 to 26 of 90 puts that only waited for a slot failed
with a false conflict.

**Rule.** An observed entry whose change time lies between the command's start and the observation counts as unobserved. The only changes
that a transfer adopts are those that an earlier transaction announces to it. Change times only add conflicts, so a clock step or a
write that sets no time cannot remove one that the observation finds.

## How the server learns the start

No clocks are compared. The command measures its own age, on a clock that counts a suspend. These options were reasoned about, and only the last was built.

| Option | Error | Verdict |
|---|---|---|
| The age in the request | Too late by the request's delay | That delay is the bug |
| The age at the arrival of `ACCEPT`, subtracted from the time of its sending | Too early by the delay of `ACCEPT` | Misses nothing, but one lost packet makes a script's second `put` conflict with its first |
| The earlier of the starts that the ages in the request and in the header imply | Too late by the smaller delay | Chosen. It is never too early, and one pause cannot delay both messages |

Ages are reported 0.1% short, which covers the difference between two clocks' rates. The window ends at the observation, because a change time in the
future, as after a step of the clock, would otherwise make every repetition fail.

A file server stamps files by its own clock. The window moves forward by the lead that a probe shows, and never backward: SFTP rounds
times down to seconds, which would look like a lag and cause false conflicts.

## What a waiting transfer adopts

| Option | Verdict |
|---|---|
| Observe again after the wait (0.3.0) | Destroys every edit made meanwhile |
| Observe again only below the awaited transfer's path | Destroys edits there, even the one that made the awaited transfer fail |
| Adopt nothing | The wait is useless, and scripts that start transfers in turn break |
| The commit writes what it changed into each later transaction's directory | Chosen. `confirmed-*` already does that for earlier ones |

A command that started over 1 s after the waiting one is not adopted. Otherwise a delayed put would still replace a later one that
it finds running. The bound cannot be 0, because commands that start together arrive in any order (`bug_briefly_delayed_put_overwrote_later_put.md`).
No queue is ordered by start time. The first version compared the awaited transaction's *arrival* with the start. After two restarts of the office, a delayed
earlier put then got ahead of a later one, which failed although it had only waited its turn.

## What remains

- A change within one message's delay after the start precedes the command as far as a server can know. Two runs, with the start just before and just after that
  change, can deliver the same messages at the same times. The share retains what the put displaces. With a one-way delay of 100 ms, a put
  replaced one that started 20 or 50 ms later in 8 of 8 runs, and one that started 100 to 500 ms later in 0 of 20.
- A put through a symlink changes only the symlink's target. An earlier, delayed `put --delete` may still replace the symlink, and the target keeps that data.
- A file keeps its change time when its directory is moved. If that happens before the observation, deleting the directory is a conflict, but replacing a file in it is not.
- A waiting transfer whose directory does not exist yet cannot be told, so it conflicts with different content that its predecessor puts there.

**Tests.** `tests/process/test_transfer_age.py`.
