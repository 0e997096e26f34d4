# A put failed for a false reason after a crash in its commit

**Found by** the independent, model-run test of transfers.

**Symptom.** It reported another transfer, although its path did not exist.

**Cause.** The ownership was deleted before the rename.

**Fix.** The rename itself ends the ownership. A retry after it compares the file and cannot write. A tree has
[its own fix](bug_tree_put_fails_after_its_commit.md).

**Test.** `test_lone_file_continues_after_a_crash_in_its_commit`.
