# A power loss moved a confirmed file on Btrfs

**Found by** the independent, model-run test of clients and transfers.

**Symptom.** The file was under the old name of a directory that had just been renamed.

**Cause.** On Btrfs, a file's sync does not cover an ancestor's rename.

**Fix.** There, a lone file also syncs the file system.

**Cost.** It waits for other programs' writes.

**Test.** `test_lone_file_below_a_renamed_directory_survives_power_loss`.
