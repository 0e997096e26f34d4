# A successful `--delete` left its tree marked if a deleted file was recreated

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** A program recreated its log while a put's commit synced. The put exited with 0, and each get then failed.

**Cause.** A logged deletion counted as unfinished while its path existed.

**Fix.** That of [the directory that could not be opened](bug_unopened_directory_kept_marker.md).

**Test.** `test_recreated_extra_file_does_not_keep_the_marker`.
