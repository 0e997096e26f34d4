# The record of mounts missed three kinds of absent disk

**Found by** two independent, model-run tests. The container's case was a documented limit.

| Symptom | Cause | Fix |
|---|---|---|
| `get --delete` deleted the copy of an inner disk after a boot at which the outer disk came late | A missing mount point was forgotten, although only the disk around it was missing | It is forgotten only while every recorded disk around it is mounted |
| A container's volume without its disk was served as empty | The record had only paths, and the volume is always a mount point | It has [each mount's identity](absence_is_not_deletion.md) |
| A mirror with a new `path` wrote beneath its unmounted disk | The record belonged to the old path | An unfilled mirror obeys the records of all paths |

**Cost.** The record has format 2, and format 1 is still read. A share whose disk is replaced, or is formatted at each
boot, fails until its record is deleted.

**Tests.** `test_inner_disk_is_remembered_while_the_disk_around_it_is_missing`,
`test_volume_that_shows_the_bare_mount_point_of_its_disk_is_not_mounted`,
`test_share_accepts_its_own_disk_again_but_another_only_with_consent` and
`test_mirror_with_a_new_path_writes_nothing_beneath_its_unmounted_disk` fail on 0.3.0.
`RecordOfRelease030StillNamesItsDisks` reads a record that 0.3.0 wrote.
