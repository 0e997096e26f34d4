# A successfully repeated put left its tree marked

**Found by** the independent, model-run review of [the marker after deletions](bug_finished_deletion_lost_marker.md).

**Symptom.** A `put --delete` wrote one file, deleted two and failed. A log file appeared in the destination. The repeated
`put` exited with 0, but `get` still called the tree incomplete.

**Cause.** A source counts as the same tree if it still has half of the files that the failed run wrote. The files that the
run had deleted were counted among those that the source had lost.

**Fix.** Only written files count, and at least one must be unchanged.

**Test.** `test_repeated_upload_clears_the_marker_despite_deletions_and_an_extra_file`.
