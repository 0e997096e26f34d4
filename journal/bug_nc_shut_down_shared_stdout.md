# nc shut down a stdout socket that its caller shared

**Found by.** The independent, model-run test of clients and connectors.

**Symptom.** With a socket as stdout, the calling shell died of SIGPIPE at its next `echo`.

**Cause.** `shutdown` acts on the socket, not on one process's descriptor.

**Fix.** `nc` only closes its descriptor, unless stdin is the same socket and is still open. There the other
end may wait for an end of file before it ends its own direction, and only `shutdown` can send one.

**Test.** `test_caller_can_still_write_to_a_shared_stdout_socket`, and
`test_duplex_socket_gets_the_end_of_the_download_during_the_upload` for the exception.
