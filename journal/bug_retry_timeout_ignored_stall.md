# `--retry-timeout` never ended a stalled attempt

**Found by** the independent, model-run test of transfers.

**Symptom.** With a frozen disk or a paused daemon, commands ran on without an error.

**Cause.** The timeout was checked only between attempts.

**Fix.** Reads and writes fail after that time without a byte, but at least 30 s. The server reports advancing
file I/O, so that long verification is no stall.

**Test.** `test_retry_timeout_ends_a_stalled_attempt`.
