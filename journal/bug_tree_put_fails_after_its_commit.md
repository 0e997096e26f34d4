# A tree's put failed if the office crashed at the end of its commit

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** The tree is complete, but the retry exits with 1. Its message says that the put may have taken effect.

**Cause.** Removing the staging directory ends the ownership. The receipt follows one sync later, on another disk.

**Fix.** The summary is also cached just before the staging directory is removed, when the tree is verified and synced. A retry
that finds only that record, for the same inode, repeats the remaining steps: the root's attributes and its sync. It writes no entry,
so it needs no ownership. A retry that compares the whole tree was rejected on paper, because it needs a second mode in each step.

**Cost.** One more row in the cache per tree. The retry still fails, and writes nothing, if another transfer has meanwhile
locked the tree or set its root's attributes, if a power loss takes the unsynced cache (the test's expected failure), or if the
crash falls between the time and the mode of a read-only root, which looks like a later put's change of that mode.

**Test.** `test_tree_continues_after_a_crash_at_the_end_of_its_commit`, `test_tree_on_bindfs_continues_after_a_crash_in_its_last_sync`.
