# `--delete` removed listed files through a bind mount and exited with 0

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** `copy/assets` is also mounted at `copy/cache`, which is empty in the source. The get deletes the assets and succeeds.

**Cause.** The tree was verified only before the deletions.

**Fix.** The listed entries are counted again after them. No copy can match such a source, so the transfer fails and the tree stays
marked. Without the mount, a repetition restores the files.

**Cost.** One more listing of a tree in which something was deleted.

**Test.** `test_deletion_of_a_listed_file_through_an_inner_mount_is_an_error`.
