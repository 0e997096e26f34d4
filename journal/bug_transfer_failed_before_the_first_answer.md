# A transfer failed instead of waiting for the first answer

**Found by** an independent, model-run test.

**Symptom.** If the office had the request but had not answered, a pause of 15 s, its restart or that of the local daemon ended a `get` with exit code 1, although the manual promises a minute. Without a fault, 1 and 3 of 280 homes
that got one build at once failed so. A reload that changed a share's lists failed a `put` that they still allowed.

**Cause.** Before the first answer, only `unreachable` was retried. A stream that had been opened fails with `timeout` or `reset` instead.

**Fix.** The decision rests on what is known of the peer, not on the latest error. After a reset, or the silence of an office that offers the share, every error that is not permanent is retried for a minute.
A daemon that restarts fails in several ways in turn, and a restarted local one may not know the share yet, so that knowledge is kept. A `put` has no transaction before the answer, so repeating it is safe.

**Cost.** A command with a wrong name whose daemon is killed at that moment reports the name only after its retries.

**Test.** `test_transfer_first_answer.py`.
