# A reply over 31 KB was truncated if the server closed with the request unread

**Found by.** The independent, model-run tests of clients and of field reports.

**Symptom.** 200 of 300 replies of 60 KB were truncated, and none over direct TCP. Separately, 13 to 16 of
30,000 banners that a reset followed were lost.

**Cause.** Such a close makes the server's kernel discard what it has not sent, and the daemon's receive
buffer admitted less than a direct client's. The banner was lost because a second `connect` took the reset for
a failed connection.

**Fix.** `SO_RCVBUF` for a loopback target is 96 KiB instead of 32. With a reader that was 4 ms late, the
largest size tried that arrived in 30 of 30 runs was 128 KB with Linux's defaults, 110 KB with 64 KiB, 160 KB
with 96 KiB and 200 KB with 128 KiB. No buffer covers every size: the bytes are discarded before they leave
the server's socket, and the client then gets a reset. Shrinking the buffer later would lose the last reply of
a long connection.

`PollConnection` now uses `getpeername` and a peek, which leave the reset pending behind the data.

**Cost.** A slow download holds more kernel memory. The most data in flight between a loopback server and a
socket with these options rose from 0.36 to 0.74 MB with CUBIC, and from 0.96 to 1.78 MB with BBR. Halving the
segment size did not lower it. With BBR that exceeds the tested limit of 1.5 MB, which is an
[open bug](bug_slow_download_holds_more_kernel_memory.md). Without the segment limit the figure is 4.3 MB, and with Linux's defaults 7.4.

**Test.** `test_reply_that_direct_tcp_delivers_survives_an_immediate_close` and
`SocketTest.ReplyAndResetBeforeTheFirstPollStayReadable`.
