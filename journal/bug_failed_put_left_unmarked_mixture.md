# A failed put left an unmarked mixture of two builds

**Found by** the independent, model-run test of transfers.

**Symptom.** After a put with one failed entry, `get` served files of both builds with exit code 0.

**Cause.** Only failed renames kept the marker, not entries that failed earlier.

**Fix.** Any failure keeps the marker of a tree that was changed.

**Cost.** A tree with an unreadable entry must be sent with `--exclude` before its copy is a source. Entries that
[no transfer carries](bug_incomplete_marker_is_too_broad.md) are exempt.

**Test.** `test_upload_with_a_failed_entry_leaves_the_tree_incomplete`.
