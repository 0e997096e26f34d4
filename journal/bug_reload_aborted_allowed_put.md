# A reload failed a put that was still allowed

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** After a reload that widened a member's access, its running `put` failed with `outcome_unknown`, although nothing was committed.

**Cause.** The reload resets the stream. The server took the error of its own closed stream as permanent, and aborted the transaction that the client then tried to resume.

**Fix.** The server aborts only if the client can learn of the error, or has sent it.

**Cost.** None: an aborted transaction keeps its partial data too.

**Test.** `test_put_resumes_after_a_reload_that_lets_it_read_too`.
