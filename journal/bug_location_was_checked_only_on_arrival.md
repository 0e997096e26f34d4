# A disk or a share that went away during a transfer was not noticed

**Found by** an independent, model-run test. Reading the code found the same for the command's own disks.

**Symptom.** After `umount` of an inner disk, a running `get --delete` deleted that part of its copy, and a running `put`
wrote beneath the mount point. A `put` also exited with 0 after its share's directory had been renamed.

**Cause.** The mounts and the share's path were checked only when the request arrived, and never at the command's side.

**Fix.** [Scans and commits check their location](absence_is_not_deletion.md). A command records the mounts of its local
path at its start.

**Cost.** The share is opened once more for each scan and each commit.

**Tests.** `test_get_fails_if_an_inner_disk_is_unmounted_before_its_scan`,
`test_waiting_put_fails_if_a_disk_of_its_source_is_unmounted`,
`test_no_commit_goes_beneath_a_disk_that_was_unmounted_meanwhile` and
`test_put_conflicts_if_the_directory_of_its_share_is_replaced` fail on 0.3.0.
