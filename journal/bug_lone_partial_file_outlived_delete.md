# A lone file's partial data outlived `--delete`

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** A put of one file is killed. No later transfer of its directory frees the space, and `ls` does not show it.

**Cause.** A tree's commit removed only the staging directories of trees.

**Fix.** With `--delete` it also removes the unlocked ones of lone files.

**Test.** `test_delete_removes_the_partial_data_of_a_lone_file`.
