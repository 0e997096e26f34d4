# On a case-sensitive disk, `--exclude build` also excluded `BUILD`

**Found by** an independent, model-run test of transactions.

**Symptom.** With both entries in the copy, each `get` failed for `BUILD`.

**Cause.** A file system counted as case-insensitive if both spellings existed.

**Fix.** They must also be one entry. Different inode numbers do not prove the opposite on FUSE, so the directory's listing decides then.

**Cost.** One listing for each such pair.

**Test.** `test_pattern_does_not_match_another_case_that_is_another_entry`.
