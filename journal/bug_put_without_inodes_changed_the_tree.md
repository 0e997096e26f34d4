# A put without free inodes changed the tree and then failed

**Found by** an independent, model-run test, at 5 of 20 numbers of free inodes.

**Symptom.** The `put` replaced every file and ended with `outcome_unknown`. `get --before` failed until inodes were freed.

**Cause.** The check for room to retain the old entries counted only bytes, but `old/` needs an inode for each changed directory.

**Fix.** If the file system reports too few inodes, the check creates that many empty files, as it writes a probe for bytes.

**Test.** `test_put_without_inodes_to_retain_its_entries_changes_nothing`.
