# Four small wrong answers of transfers

**Found by** the independent, model-run test of clients and transfers.

**Symptom.** A failed replacement emptied a directory. A directory too deep to delete was reported as deleted.
`/proc/version` arrived empty. `ls` gave an unreadable directory no type.

**Cause.** Deletion preceded the check for excluded entries, any `ENOTEMPTY` was ignored, the size was
trusted, and `ls` opened each directory.

**Fix.** The first three are now errors that lose nothing, and `ls` uses the status. `ls` and a `get` of one
file still work in a partial tree, since each file there is whole.

**Test.** `test_directory_that_cannot_be_replaced_keeps_all_its_files`,
`test_extra_directory_that_is_too_deep_to_delete_is_an_error`,
`test_file_with_more_data_than_its_size_is_an_error`, `test_ls_describes_an_unreadable_directory`.
