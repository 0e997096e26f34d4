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
| The earlier of the starts that the ages in the request and in the header imply | Too late by the smaller delay, with the two terms below | Chosen. One pause cannot delay both messages |

The first version reported both ages 0.1% short, so that a fast clock could not cause a false conflict. That made the start too late by 0.1% of the whole age, without a bound
(`bug_long_delayed_put_replaced_early_edit.md`). Ages are now exact, and the server shortens only the header's, by 0.1% of the time between the two messages and at most 20 ms.
The start is then too late by min(the request's delay, the header's delay + 20 ms). The drift between the two clocks during the age adds to that, in either
direction: 0.18 s per hour at 50 ppm. Lengthening the ages would remove the unsafe half, but a script's `put` that an outage delays for some minutes would then conflict with its previous one.

The window ends at the observation, because a change time in the
future, as after a step of the clock, would otherwise make every repetition fail.

A file server stamps files by its own clock. The window moves forward by the lead that a probe shows, and never backward: SFTP rounds
times down to seconds, which would look like a lag and cause false conflicts.

## What a waiting transfer adopts

| Option | Verdict |
|---|---|
| Observe again after the wait (0.3.0) | Destroys every edit made meanwhile |
| Observe again only below the awaited transfer's path | Destroys edits there, even the one that made the awaited transfer fail |
| Adopt nothing | The wait is useless, and scripts that start transfers in turn break |
| The commit writes what it changed into each later transaction's directory | Chosen. `confirmed-*` already does that for earlier ones. It misses a waiter without a directory |
| The waiter also reads the list from the commit's own directory | Added (`bug_waiter_conflicted_with_predecessor.md`) |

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
- On a file server and on Windows, a waiting `get` whose directory does not exist yet, or that arrives during the commit, cannot be told, so it conflicts with its predecessor's files.

**Tests.** `tests/process/test_transfer_age.py` and `test_transfer_predecessors.py`. `CommandAgeTest` covers delays of 5 to 300 ms on a simulated clock.
