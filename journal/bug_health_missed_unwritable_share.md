# The health missed three kinds of unwritable share

**Found by** an independent, model-run test. It was the known issue T8.

**Symptom.** Every `put` failed or hung, and the health was `ok`: on a frozen file system, with an exhausted quota, and with over 256 directories of which none was writable.

**Cause.** [The probe](health_of_services.md#shares) wrote nothing, and gave up its search after 256 directories.

**Fix.** Each probe unlinks a name that cannot exist. Linux takes write access to the mount first, so that blocks on a frozen file system and writes nothing. Once a minute, and while it fails,
the probe syncs one block of an unnamed file. The search runs for 200 ms in each probe, continues in the next, and remembers the directory that it has found.

**Cost.** One small synced write per minute and writable share, so its disk does not spin down. Each probe starts a child that shares the daemon's memory, because a thread would keep the daemon from exiting until the thaw. File servers have no unnamed files, so a user's quota there still goes unnoticed.

**Tests.** `test_share_that_blocks_only_writes_is_named`, `test_large_share_without_a_writable_directory_is_named`, and `test_share_that_cannot_create_a_file_is_named`, which exhausts the inodes. No test sets a real quota.
