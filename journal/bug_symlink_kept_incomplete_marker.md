# A symlink kept a tree incomplete for ever

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** A failed put wrote `lib/engine`. After `put --delete` of a build with `lib -> lib64`, `get` still
refused the tree.

**Cause.** The test whether a logged path still exists followed symlinks.

**Fix.** It follows none.

**Test.** `test_symlink_that_replaces_a_partial_directory_completes_the_tree`.
