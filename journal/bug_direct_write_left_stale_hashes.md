# An O_DIRECT write left stale hashes in the cache

**Found by** the independent, model-run test of field conditions.

**Symptom.** After one transfer had overlapped a direct write, later ones exited with 0 and the old content.

**Cause.** Such a write sets the change time when it starts, and `SEEK_DATA` does not wait for it.

**Fix.** A file with a writer is never cached. Without the right to a lease, its change must be 60 s old, and
its hashes are renewed after an hour; only a single write of over 60 s escapes that. The caches of 0.2.0 are
deleted.

**Cost.** Such files are hashed twice in each transfer.

**Test.** `test_hashes_are_not_cached_during_a_direct_write`.
