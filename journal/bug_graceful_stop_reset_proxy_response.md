# SIGTERM reset a running proxy response

**Found by.** The independent, model-run test of field reports and dependencies.

**Symptom.** A client that read 2 s after the signal got 119 to 128 KB of 400 KB and a reset.

**Cause.** The response's stream had ended, so the daemon did not wait, and its exit reset the socket that
still held the data.

**Fix.** A proxy connection with a complete response in its socket is closed in an orderly way, so the kernel
delivers it even after the exit.

**Test.** `test_response_in_the_socket_survives_a_graceful_stop`.
