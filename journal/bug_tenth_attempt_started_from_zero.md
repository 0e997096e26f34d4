# After nine interruptions, a transfer started from byte 0

**Found by** an independent, model-run test of transactions.

**Symptom.** The tenth run transferred all 20 MB although 9.4 MB were staged.

**Cause.** Only the eight oldest interrupted transactions could supply partial data, and each run leaves an emptied one.

**Fix.** Every one that has staged files can, newest first. They are kept by name, so the limit on descriptors is gone.

**Cost.** One more open for each file and each such transaction.

**Test.** `test_progress_survives_many_interruptions`.
