# A power loss moved a confirmed file

**Found by** the independent, model-run test of clients and transfers on Btrfs. Its lead about ext4 without a journal was
reproduced later.

**Symptom.** The file was under the old name of a directory that had just been renamed.

**Cause.** On these file systems, a file's sync does not cover an ancestor's rename.

**Fix.** There, a lone file also syncs the file system. So it does on any ext4 whose journal sysfs does not show.

The same experiment lost a confirmed file on ext4 with `fast_commit`, even without a rename, and brought back a tree's
incomplete marker. The kernel replayed the journal correctly, but `e2fsck` 1.47.0 did not. A sync of the file system
makes a full commit, so files and trees now end with one there too.

**Cost.** It waits for other programs' writes.

**Test.** `test_lone_file_below_a_renamed_directory_survives_power_loss`, `test_renamed_ancestor_is_synced_without_a_journal`,
`test_transfer_survives_a_check_of_fast_commits`.
