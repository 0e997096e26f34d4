# The 128th directory of a tree could have no file

**Found by** an independent, model-run test.

**Symptom.** The manual allows a tree of 128 directories, but a file in the last one failed with `max_depth=128`.

**Cause.** The limit counted the names of every path.

**Fix.** The sender and the receiver apply it only to directories.

**Test.** `test_deepest_allowed_directory_may_have_files`.
