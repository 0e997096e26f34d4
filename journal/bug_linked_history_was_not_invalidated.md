# A hard-link backup of the upload history revived a superseded put again

**Found by** `test_restored_file_does_not_revive_a_superseded_put`, before any release.

**Symptom.** After a restore of a hard link to `upload-history`, a refused put overwrote a later one.

**Cause.** `MarkFileAsCopy()` had changed to create a marker directory, which the history does not read.

**Fix.** A history or queue with other links gets a byte that invalidates its checksums before it is replaced or deleted.

**Cost.** None.

**Test.** The case `upload-history-link` of that test.
