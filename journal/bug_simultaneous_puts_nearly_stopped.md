# 1,000 simultaneous puts nearly stopped

**Found by** an independent, model-run review.

**Symptom.** Puts of different files into one directory took quadratic time (R3).

**Cause.** Each step opened the record of every other transaction there, and all threads polled one lock.

**Fix.** An `UploadRegistry` skips the unrelated ones, and admits eight to the lock. [The options and figures](cost_of_a_put.md).

**Tests.** `test_cost_of_a_put_does_not_grow_with_other_puts`, `UploadRegistryTest`.
