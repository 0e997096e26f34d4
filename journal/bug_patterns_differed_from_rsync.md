# `--delete` removed files that rsync keeps

**Found by** the independent, model-run test of transfers, and that of field conditions.

**Symptom.** Patterns with a backslash or `***` did not protect their files.

**Cause.** A backslash was always an escape, and `***` was rewritten in only one position.

**Fix.** A backslash escapes only beside a wildcard, and a path gets a separator at the end where `**` or
`***` needs it. `saves/` still does not match a symlink, as in rsync; deleting that link loses no file.

**Test.** `test_exclude_and_delete_agree_with_rsync`,
`test_deleting_a_symlink_keeps_the_files_of_its_directory`.
