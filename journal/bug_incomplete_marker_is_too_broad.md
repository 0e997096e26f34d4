# The incomplete marker refused trees that 0.2.0 served

**Found by** the independent, model-run review of the transfer fixes.

**Symptom.** A put that skipped one absolute symlink made `get` refuse its whole destination, even subdirectories
that it did not touch. After a failed put, a rerun that excluded a file which had already arrived exited with 0
and a warning, but `get` still refused the tree. No data was lost.

**Cause.** The fixes for [unmarked mixtures](bug_failed_put_left_unmarked_mixture.md) and
[cleared markers](bug_unrelated_put_cleared_marker.md) kept the marker after any failure, applied it to everything
below it, and could not tell a rerun from an unrelated put.

**Fix.** An entry that no transfer carries does not mark the tree, unless an old version remains in its place. A
reader of a subdirectory consults the change log, which now also lists deletions. The log names each path's source,
and a successful transfer from the same source settles those paths. Exempting every excluded path was rejected on
paper, because that is the unrelated put.

The review then cleared a marker with another tree at the same path, and with an equally named one from 0.2.0. A
path that the source lacks is now settled only if the source still has half of the logged files.

**Cost.** One more sync when `--delete` deletes something. A rerun that excludes files which arrived only in part
declares that part whole, as in 0.2.0.

**Test.** `test_entry_that_no_transfer_carries_leaves_the_tree_whole`,
`test_failed_entry_leaves_only_untouched_subdirectories_readable`,
`test_rerun_without_a_written_file_completes_the_tree`,
`test_source_with_the_same_name_does_not_complete_a_partial_tree`,
`test_other_tree_at_the_same_path_does_not_complete_a_partial_tree`.
