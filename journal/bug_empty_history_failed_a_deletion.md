# `get --delete` failed on the copy of a history that retained nothing

- **Finder:** an independent, model-run test of the rule that only a share deletes its retained data.
- **Symptom:** Exit code 1, and a hidden directory that stayed. Release 0.3.0 deleted it.
- **Cause:** Every commit has a directory of displaced entries, and its presence counted as retained data.
- **Fix:** An empty one does not.
- **Cost:** None.
- **Test:** `test_get_deletes_the_copy_of_a_history_that_retains_nothing`.
