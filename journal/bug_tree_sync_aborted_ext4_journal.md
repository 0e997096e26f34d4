# A write error made a whole share read-only

**Found by** a reproducer that fills the pool of a thin volume for a second while two trees are uploaded. It failed in every run, and in one of six on 0.2.1.

**Symptom.** One `put` reported the write error, as it should. ext4 then aborted its journal, and the other `put` failed with `Read-only file system`.

**Cause.** Each failed writeback leaves unwritten extents, so a growing file soon needs an extent block, which lies in a hole of the volume. That block is safe in the journal.
But the commit began with `syncfs()`, which also writes metadata in place, and jbd2 aborts after any such write has failed. The kernel's log shows the order:
`lost async page write` for the block next to the file's first extent, and `Aborting journal` in the following `unlink()`.

**Fix.** The commit first writes back the last staged file, which touches no metadata in place, and fails on its error. That error does not count as a full disk,
because deleting retained data frees nothing in a pool.

**Failed.** `fallocate()` of the whole file: the failed writebacks split the extent all the same (8 extents in `filefrag`).

**Limit.** Any other `sync` on the machine, or the kernel's periodic writeback, can still hit the full pool. Of five runs of the reproducer after the fix, four passed. In the fifth, on a machine
with a load of 50, the small upload ended before the large one had staged 1 MB, so the setup failed.

**Test.** `test_write_error_leaves_the_volume_writable`, which fails without the fix.
