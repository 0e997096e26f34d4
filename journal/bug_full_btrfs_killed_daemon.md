# A full Btrfs killed the daemon

**Found by** the independent, model-run test of field conditions.

**Symptom.** The daemon died with SIGBUS at its next transfer.

**Cause.** The hash cache's WAL index was a writable mapping, and a copy-on-write file system needs space for
each write fault.

**Fix.** The cache uses a rollback journal, which maps nothing.

**Cost.** Concurrent commands can miss their shared cache more often.

**Test.** `test_full_btrfs_under_the_hash_cache_only_disables_it`.
