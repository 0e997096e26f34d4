# A repaired subdirectory stayed incomplete, without a warning

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** A tree's put fails in one subdirectory. A put of that subdirectory then exits with 0, but every get of it fails.

**Cause.** A commit looked only at the markers of its own tree and of those inside it.

**Fix.** It now removes the entries that it has replaced from the log of each tree around it, under that tree's lock, and warns if
the subdirectory is still no source. The outer tree stays marked. Another user's log is left alone: the independent, model-run review
showed that root's rewrite locked its owner out (`test_transfer_to_a_subdirectory_keeps_another_users_change_log`).

**Test.** `test_transfer_to_a_subdirectory_of_a_marked_tree_repairs_only_it`.
