# Letting a demoted stream catch up

## Problem

Only idle time ended a stream's time as bulk. A stream whose demand exceeds a pull's share is never idle there, so
[one burst or dip demoted it for good](bug_pipelined_lookups_stayed_bulk.md). Its backlog is in the application, behind a blocked
socket, so its writes are those of a pull. No passive rule at the sender can tell the two apart.

## Options

Only the last was built. The figures for the others are calculated.

| Option | Outcome |
|---|---|
| Each message of the peer earns 48 KB of priority | Recovers from a dip of any length. But SFTP, with reads of 32 KB, would have priority for ever, and ssh's window updates would gain 1.7 times |
| A stream keeps the rate that it had while its application limited it | No trial, and no cost to downloads. But a connection that begins with a burst has no such rate, and every stream would need the state |
| Read the backlog into memory until the writer pauses | Megabytes per stream, which a reply within a download would wait for |
| A trial at fixed intervals, for every bulk stream | A backlog of 7 Mbit/s against a share of 1 needs 14% of the time on a link of 45, which every pull would then get too |
| **A trial for streams with input or pauses, which ends early if the input follows the rate** | A file copy's trial lasts four round trips, and a backlog's up to 6 s |

The input is the evidence. A client that sends requests regardless of the replies keeps its rate when the replies speed up.
Window updates and the reads of a copy follow them.

A dip makes trials fail too, and their backoff would be one more state that outlasts its cause. So the backoff ends when the stream's
share has doubled since the last trial.

## What failed

A stream that sends 500 KB and pauses for a round trip passed every trial, and `PullGainsNothingByPausingBetweenMessages` left the other pulls 42% instead of 79%.
A stream that is idle at bulk priority has no backlog, so it now gets no trial.

A pull that its server paces at 68% of the route passed its trials too, and got 20 Mbit/s instead of 9.4. It differs from a display after a dip only in its past: idle time has never
cleared its service. Without input, a self-paced stream therefore needs such a past.

## Results

`catch_up_scheduler_test.cc` has 8 Mbit/s of replies beside eight pulls on 50 Mbit/s. Pipelined replies, a display and a pinned display recover from
dips of 1 to 25 s, within 5 s of when the backlog could have drained. A copy with 200 outstanding reads of 10 KB gains under 15% in its first minute.

## Limits

- A download whose peer sends many unrelated requests passes other pulls for 6 s after 1 s, after 31 s and after about 2 minutes, and then every 5 minutes.
- A backlog that needs more than 6 s at the full rate waits for those later trials.
- A one-way stream that begins with a burst, and a client at its limit of outstanding requests, look exactly like a pull and a copy.
