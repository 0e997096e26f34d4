# New trees lost a share's setgid bit

**Found by** the independent, model-run test of transfers.

**Symptom.** They got the daemon's group.

**Cause.** `fchmod` clears setgid for a user outside the directory's group.

**Fix.** Directories are created with their final mode, under a umask of 0 for that thread alone. A read-only
directory still loses the bit when it gets its mode, after its entries have their group.

**Test.** `test_new_tree_keeps_the_setgid_bit_of_a_foreign_group`.
