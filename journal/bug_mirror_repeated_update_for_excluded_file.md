# A mirror repeated its update because of an excluded file

**Found by** an independent, model-run test.

**Symptom.** With `delete`, a mirror updated without end once the source had dropped a directory that held an excluded file.

**Cause.** That directory rightly stayed, but made the copy's version differ, which counted as an edit.

**Fix.** Only an extra entry that a transfer would delete counts: a file, a symlink or an empty directory.

**Cost.** None.

**Test.** `test_directory_that_stays_for_an_excluded_file_is_no_edit` fails on 0.3.0.
