# On an almost full disk, `put --delete` changed the tree without room to retain it

**Found by** an independent, model-run test.

**Symptom.** A `put` that deleted 2,000 files with about 700 KiB free ended with `outcome_unknown`. `get --before` failed, and `retention_days = 0` freed nothing.

**Cause.** The check for space counted new directories, but not the growth of the stage and of `old/`. Only a history expired, and moving the stage there needs space.

**Fix.** The check adds twice the size of each displaced entry's two names. On a full disk, an interrupted commit that has expired is deleted in its stages.

**Cost.** A `put` needs about 200 more free bytes for each entry that it replaces or deletes. The bound is that of ext4, and another writer can still take the space after the check.

**Test.** `test_put_on_an_almost_full_disk_retains_everything_or_changes_nothing[names]`, `test_interrupted_commit_expires_on_a_full_disk`.
