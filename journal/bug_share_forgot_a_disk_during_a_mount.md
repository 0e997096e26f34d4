# A share forgot a missing disk if another volume was mounted there during a request

**Found by** one failure of the short campaign in `test_source_campaign.py`. Nine runs of `get --delete` succeeded with 11 of 21 files, and the share's record then named the empty volume.

**Cause.** The check read the mount table, found the disk missing, and read the table again to learn whether a symlink had moved the share away from a disk that is still mounted. If anything was mounted in between,
it dropped the entry. The next request recorded what it found.

**Fix.** The second reading applies only to a mount point that is neither above nor below the share.

An independent, model-run test then found two more ways to lose an entry during an unmount, the first also in 0.3.0:

- A missing inner disk was dropped because its directory was gone, when the outer disk had been unmounted since the reading. Comparing a second reading with the first did not fix it (6 of 6 runs),
  since the disk was back by then. The check now asks the kernel whether any mount changed while it looked.
- After a lazy unmount of the share's own disk, its open root resolved to `/`. That counted as a new path of the share, and replaced the record. The path is now verified before the record is read, as well as after.

A scan had the same gap between its two readings, which was [fixed later](bug_scan_read_a_remounted_disk_as_empty.md). It showed with absences of 0.5 ms, and not in 600 runs each with 5, 20 and 50 ms.

**Tests.** `test_volume_that_appears_during_a_request_does_not_replace_the_disk` and `test_unmount_of_an_outer_disk_during_a_request_keeps_the_inner_one_recorded`.
