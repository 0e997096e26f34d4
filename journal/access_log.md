# The access log

**Problem.** A model-run trial of a studio's daily work found no line in an office's log for any ssh, SMB or HTTPS connection, and a
denied stream was neither logged nor counted. The servers see only the office's address, so nobody could tell who had used a service.

## Where a stream is observed

The first version counted denials in the service registry. Its test showed at once that library listeners check their allow lists
elsewhere. Revocations and limits refuse in further places, some before a stream object exists. So the stream table reports each
incoming stream at its first failure or its destruction, and the multiplexer reports a refused open. No application can omit a line.

A flag for "already reported" would have grown every stream by 8 bytes. The stream's error serves instead: it is reported just before
that is first set.

## Where the lines go

| Option | Outcome |
|---|---|
| The daemon's log on stderr | Rejected. Its queue holds 512 messages, and journald by default drops a service's messages beyond a few hundred a second. A busy office would lose its warnings |
| The same, summed up beyond a rate | Rejected. With thousands of members, a sum per member is as long as the lines, and any other sum loses the member. Denials do go there, through the existing rate limit |
| A second asynchronous spdlog logger | Not built. It takes a lock and wakes a thread for each line, and allocates its whole queue on every node |
| A file, written in batches by one thread | Chosen |

The file is opened for each batch, four times a second, so external rotation needs no signal. One batch is in flight and the next holds
up to 4 MB, which is 36,000 lines. Lines beyond that or in a failed write are counted in the log itself, because a silent gap would be
a wrong answer. Refusing streams while the log fails was rejected: a full disk would stop the main job.

**Cost.** At 50,000 lines a second for 4 s, a line took 515-577 ns of the event loop and 42-52 ns of the writer (three runs, thread CPU
time), and none of 200,000 was dropped. A line has about 115 bytes. The default of 200 MB thus holds 0.9 to 1.7 million streams, which is
only a quarter of an hour at 1,000 a second. A larger default could fill the disk that holds the node's state.

**Tests.** `test_access_log.py` and `AccessLogTest`.
