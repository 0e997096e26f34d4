# The incomplete marker refuses trees that 0.2.0 served

**Found by** the independent, model-run review of the transfer fixes. Both cases are open.

**Symptom.** A put that skips one absolute symlink makes `get` refuse its whole destination, even subdirectories
that it did not touch. After a failed put, a rerun that excludes a file which had already arrived exits with 0
and a warning, but `get` still refuses the tree. No data is lost.

**Cause.** The fixes for [unmarked mixtures](bug_failed_put_left_unmarked_mixture.md) and
[cleared markers](bug_unrelated_put_cleared_marker.md) keep the marker, and it covers everything below it.

**Fix.** None has been tried. A reader could consult the change log for its own subdirectory. The second case
resembles the unrelated put that must not clear the marker.

**Test.** `test_failed_entry_leaves_an_untouched_subdirectory_readable` and
`test_rerun_that_excludes_a_written_file_completes_the_tree`, which are expected to fail.
