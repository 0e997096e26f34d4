# A delivered message was logged as failed

**Found by.** A model-run review of the fixes to closed streams.

**Symptom.** A few of 100 closed messages that a TCP service had received whole were logged by their sender as
`closed stream to service NAME failed: reset`.

**Cause.** If the sender's close arrived before the server's end of file, the gateway released the stream with a reset.
The sender logs that unless its data has been acknowledged by then.

**Fix.** The gateway closes a stream whose peer has ended both directions, once the server's socket has all of the data.

**Cost.** None.

**Test.** `test_message_that_a_tcp_service_receives_is_not_logged`.

**Limit.** A server that reads a message and at once closes with a linger time of zero can still cause that line. Its reset
precedes TCP's acknowledgment, so the daemon's socket shows `ECONNRESET` with all bytes unacknowledged, exactly as if the server had closed
without reading. An attempt to accept resets after acknowledged data therefore changed nothing, and ignoring the others would hide losses.
`test_message_that_a_server_reads_before_its_reset_is_not_logged` is the expected failure.
