# A damaged scan clock or publication was overwritten silently

**Found by** reading, after the same bug in `share-storage`.

**Symptom.** Mirrors reported a restore of their origin, whose log said nothing, and the damaged file was gone.

**Cause.** Both files counted as caches.

**Fix.** The daemon renames the file, and logs both names. Leaving it in place was rejected: without a stored clock, each restart [looks like a restore](bug_exit_on_a_full_copy_on_write_disk.md). The health does not name it, because nothing is left to repair.

**Test.** `test_damaged_history_and_clock_are_named_and_kept`.
