# A share forgot a missing disk if another volume was mounted there during a request

**Found by** one failure of the short campaign in `test_source_campaign.py`. Nine runs of `get --delete` succeeded with 11 of 21 files, and the share's record then named the empty volume.

**Cause.** The check read the mount table, found the disk missing, and read the table again to learn whether a symlink had moved the share away from a disk that is still mounted. If anything was mounted in between,
it dropped the entry. The next request recorded what it found.

**Fix.** The second reading applies only to a mount point that is neither above nor below the share.

**Test.** `test_volume_that_appears_during_a_request_does_not_replace_the_disk`.
