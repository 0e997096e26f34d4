# A reader that paused for minutes lost the end of a complete reply

**Found by.** The independent, model-run tests of clients, of field reports and of request histories.

**Symptom.** After a pause of 420 s, a client of the proxy, or a half-closed client of a forward, got about
130 KB of 400 KB and a reset.

**Cause.** The daemon closed the socket with the data still queued. Linux aborts a closed socket whose peer
keeps a zero window.

**Fix.** The daemon keeps the descriptor until everything is acknowledged or the connection fails.

**Cost.** Such a reader holds one of the daemon's sockets for as long as it pauses, like any other open
connection.

**Test.** `test_paused_reader_gets_the_end_of_a_reply` shortens the kernel's timer, which needs Linux 6.15.
