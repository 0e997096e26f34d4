# On overlayfs over Btrfs, a confirmed file was at another path after a power loss

**Found by** an independent, model-run test of the packages.

**Symptom.** A directory was renamed before a `get` wrote one file into it. After a power loss, the file was under the old name.

**Cause.** Every file system but Btrfs and some ext4 was assumed to sync earlier renames with a file.

**Fix.** Only XFS and ext4 with a full journal are. Any other local one gets `syncfs`. A directory's mode is now also set before its own sync, which the same
tester had seen lost on overlayfs and inner mounts.

**Cost.** On overlayfs, ZFS, F2FS and others, a lone file waits for other programs' writes. Not measured.

**Test.** `test_lone_file_on_overlayfs_is_at_its_path_after_a_power_loss`, `test_mode_of_a_directory_on_an_inner_disk_survives_a_power_loss`.
