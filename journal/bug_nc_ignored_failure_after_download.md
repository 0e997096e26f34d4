# nc exited with 0 although its stream had failed

**Found by.** The independent, model-run test of clients and transfers.

**Symptom.** After the server's half-close, a stream failed with input undelivered, and `nc` reported nothing.

**Cause.** Only a read or a later write reported an error.

**Fix.** `nc` checks the stream's error at the end of its input.

**Test.** `test_failure_after_the_end_of_the_download_is_reported`.
