# A suspended waiting put blocked later transfers

**Found by** a lead from reading the code, and reproduced with SIGSTOP.

**Symptom.** A put that waited for its turn was suspended. Later puts to its path reported that another transfer was
writing, although none was, and failed at their `--retry-timeout`.

**Cause.** The server waited without a timeout for the answer to `AGE_QUERY`, and the put's daemon kept the stream alive.

**Fix.** After 10 s without that answer, the put counts as disconnected, and later transfers pass it 10 s later. When it
is resumed, it runs if none did, and otherwise fails.

A suspended get keeps its turn, as a suspended writer keeps its lock. On a node without shares nothing could tell it that
it was passed, so it would overwrite the later get. The transfers that wait for it now say that an earlier command is
waiting or suspended, and still end at their `--retry-timeout`.

**Test.** `test_suspended_waiting_put_fails_only_if_a_later_one_passes_it`.
