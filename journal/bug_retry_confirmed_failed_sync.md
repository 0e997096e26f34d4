# A retry confirmed a tree whose last sync had failed

**Found by** the independent, model-run review of transfers, as a lead. `strace` then injected the error into a real daemon.

**Symptom.** The last `fsync` of a tree's put fails, and the error reply is lost. The retry exits with 0.

**Cause.** The retry found the [commit record](bug_tree_put_fails_after_its_commit.md) and synced again. The kernel reports a write
error once, so that sync proves nothing.

**Fix.** An I/O error invalidates the record before the reply is sent. The retry fails.

**Test.** `test_retry_does_not_confirm_a_tree_whose_last_sync_failed`.
