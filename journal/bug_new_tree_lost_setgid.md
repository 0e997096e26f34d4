# New trees lost a share's setgid bit

**Found by** the independent, model-run test of transfers.

**Symptom.** They got the daemon's group.

**Cause.** `fchmod` clears setgid for a user outside the directory's group.

**Fix.** Directories are created with their final mode, under a umask of 0 for that thread alone.

The independent, model-run test of clients and connectors showed that a read-only directory still lost the bit, so its updated files
got the wrong group. Such a directory now stays writable for its owner, since this user cannot give it both.

**Test.** `test_new_tree_keeps_the_setgid_bit_of_a_foreign_group`.
