# An unrelated put cleared the marker of an interrupted deletion

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** The office was killed during `put --delete`. After a put of one other file, `get` exited with 0 and a
half-deleted directory.

**Cause.** The change log listed only written paths.

**Fix.** It also lists every entry that is to be deleted, including the content of a directory that a file
replaces.

The independent, model-run review found two regressions. A directory that stayed for an excluded file kept the marker
for ever, so directories are not logged. On a full disk the log kept `--delete` from freeing space, so the log is then
deleted, which makes every entry count.

**Cost.** One more walk of each deleted directory.

**Test.** `test_unrelated_upload_does_not_complete_an_unfinished_deletion`,
`test_directory_that_an_excluded_file_keeps_does_not_keep_the_marker`, `test_deletion_needs_no_free_space`.
