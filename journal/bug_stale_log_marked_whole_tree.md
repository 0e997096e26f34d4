# A transfer that had changed nothing made the next one mark the tree

**Found by** the independent, model-run review of the transfer fixes.

**Symptom.** A get was interrupted while it synced its change log. The next get, from another source, exited with 0 but left the
tree marked for a file that nothing had written.

**Cause.** The log was kept although the tree was intact, and counted once the next transfer had changed the tree.

**Fix.** Taking the lock of an intact tree empties its log.

**Test.** `test_log_of_an_intact_tree_does_not_mark_it_later`.
