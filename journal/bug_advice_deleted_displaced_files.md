# The advice of `is incomplete` destroyed displaced files

**Found by** an independent, model-run test.

**Symptom.** Deleting the marker that the error named lost over 100 files of an earlier, confirmed `put`.

**Cause.** Until something collects it, the marker is also the stage that holds the displaced entries.

**Fix.** The error advises a deletion only if the stage holds no entry. Otherwise it advises a rename to a name that marks nothing and is still collected. The daemon also collects at its start.
That alone would have left a race, and does not help a reader on another machine. The manual no longer says to delete every reserved directory.

**Cost.** None.

**Tests.** `test_accepting_an_incomplete_tree_as_advised_keeps_the_old_files` and `test_start_takes_the_old_files_out_of_the_marker`.
