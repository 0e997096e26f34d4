# A tree with half-applied times or directory modes was served as complete

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** A transfer is killed in its commit, or one of its entries fails. If only times or directory modes had changed so far,
the tree has no marker, and a `get` copies the mixture with exit code 0.

**Cause.** Only renames, deletions and new modes of files marked a tree.

**Fix.** Before the commit sets any attribute, one pass logs every kept entry whose mode or time will change, and marks the tree.
A change without effect must not mark it, or each repetition on exFAT would. So both times are first stored on the log file and read
back, and another user's entry counts only with `CAP_FOWNER`. These entries have their own type in the log. As writes, they would have
outnumbered the real ones in the test of whether a repetition has the same source.

The root's own time, and the write permission of a read-only root, can only be set after its marker is removed: that removal changes
the first and needs the second. A `put` [finishes this step in its retry](bug_tree_put_fails_after_its_commit.md).

**Cost.** One more `stat` per kept entry, and up to three more syncs per tree. A subdirectory that only got new times now counts as
touched: it is no source until the failed transfer is repeated, and a concurrent `get` of a tree around it can fail.

**Test.** `test_failed_transfer_marks_the_tree_if_it_changed_an_attribute`, `test_tree_with_half_changed_attributes_is_no_source`,
`test_new_time_marks_only_its_subtree_until_the_transfer_is_repeated`. Against false markers:
`test_rounded_times_do_not_mark_an_unchanged_tree`, `test_time_of_another_users_file_does_not_mark_the_tree`.
