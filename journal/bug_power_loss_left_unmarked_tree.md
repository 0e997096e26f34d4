# A power loss on Btrfs left an unfinished new tree empty and unmarked

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** The office lost power during a put to a new directory. The tree came back without its staging directory, so
`get --delete` took it for complete, and emptied its own destination.

**Cause.** The new root was renamed before its marker was synced. Btrfs can persist a rename without the directory's children.

**Fix.** The root is synced before its rename, on every file system. So is the staging directory of an existing tree, which
could come back without `intact` and mark an untouched tree.

**Cost.** One more sync per tree, and two per new one.

**Test.** `test_power_loss_leaves_only_a_new_tree_marked`.
