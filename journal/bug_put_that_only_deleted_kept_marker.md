# A repeated put whose failed run only deleted files left its tree marked

**Found by** the independent, model-run review of [the previous fix](bug_own_deletions_kept_marker.md).

**Symptom.** A `put --delete` deletes files, writes none and fails. The destination gains another file. Repeating the put
without `--delete` exits with 0 and a warning, and `get` still calls the tree incomplete. Release 0.2.0 cleared the marker.

**Cause.** The change log has no written file by which to tell the same source from another tree at its path.

**Tried.** Accepting any unchanged file of the source fixed this, but then an unrelated put that ran twice cleared the marker
of an incomplete tree, as `test_finished_deletion_of_a_failed_upload_keeps_the_marker` showed. That is worse, so it was undone.

**Fix.** Before it deletes anything, a transfer also logs up to 1,000 entries that it found unchanged. They identify the source if
no written file does. Files that were yet to be deleted no longer count as lost by the source.

**Test.** The case `only_deletes` of `test_repeated_upload_clears_the_marker_despite_deletions_and_an_extra_file`, and
`test_other_tree_at_the_same_path_does_not_complete_a_deletion`.
