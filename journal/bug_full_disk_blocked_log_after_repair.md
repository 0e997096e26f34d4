# After a full disk, the only office committed nothing while requests overlapped

**Found by** an independent, model-run test, with six machines that repeated `join`.

**Cause.** The coordinator waited for the receipt of its vote's save. A later save replaced the failed one, whose receipt then stayed false.

**Fix.** A save also confirms the failed saves that it replaces, for every user of the store. A deadline in the coordinator was rejected, because a disk that is slower than it would never commit. This costs nothing.

**Test.** `FailedSaveIsConfirmedByTheOneThatReplacesIt`.
