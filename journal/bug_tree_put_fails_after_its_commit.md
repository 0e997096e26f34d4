# A tree's put failed if the office crashed at the end of its commit

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** The tree is complete, but the retry exits with 1. Its message says that the put may have taken effect.

**Cause.** Removing the staging directory ends the ownership. The receipt follows one sync later, on another disk.

**Fix.** The summary is also cached just before the staging directory is removed, when the tree is verified and synced. A retry
that finds only that record, for the same inode, repeats the remaining steps: the root's attributes and its sync. It writes no entry,
so it needs no ownership. A retry that compares the whole tree was rejected on paper, because it needs a second mode in each step.

The independent, model-run review found three remainders:

- A power loss took the record with the unsynced hash cache, and 512 MB of later hashes could evict it. It now has its own synced
  database. An evicted receipt then fails a retry only if another transfer has written there too.
- A crash between the time and the mode of a read-only root looked like a later put's change of that mode. Such a root now first gets
  a time that is off by 1 ns, then its mode, and then its real time, so each intermediate state is recognizable.

**Cost.** One sync of the state disk per uploaded tree, and up to 16 MB there. The retry still fails, and writes nothing, if another
transfer has meanwhile locked the tree or set its root's attributes.

**Test.** `test_tree_continues_after_a_crash_at_the_end_of_its_commit`, `test_tree_on_bindfs_continues_after_a_crash_in_its_last_sync`,
`test_tree_continues_after_a_power_loss_of_the_state_disk`, `test_read_only_tree_continues_after_a_crash_at_its_root`.
