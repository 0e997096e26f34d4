# A mount that a later one hid counted as mounted

**Found by** an independent, model-run test, in its review of an earlier fix.

**Symptom.** After a boot that mounted a share's disk over the file server inside it, `get --delete` deleted the copy of
that server's files.

**Cause.** The mount table lists hidden mounts, and a file server is identified by its path alone.

**Fix.** The table's parent IDs give the mount that a path leads to, without an access to it.

**Cost.** None.

**Tests.** `test_inner_disk_that_a_later_mount_hides_is_not_mounted` fails without the fix.
