# A scan read a remounted disk as empty

**Found by** an independent, model-run test, with absences of 0.5 ms. Reading the code then showed four cases that need no race.

**Symptom.** `get --delete` succeeded and deleted the files of a disk inside the share. After `umount --lazy` and a new mount of a disk with another inside it,
a queued `get` and a waiting `put` did so every time, and a running `get` or `put` confirmed files that it had written beneath the inner mount point.
`history` listed no commits for a missing inner disk, and `get --before` called them expired.

**Cause.** The mount table was checked at one time, and the tree was read at another, through handles that the check never saw. Equal inode numbers tied the root to the check,
but a detached mount has the same inodes as its successor and none of the mounts below it.

**Fix.** A handle counts only if the table, read while the handle is open, shows the handle's own mount at its path, with the known storage (`MountGuard::IsOnKnownStorage`).
The open handle keeps the kernel from reusing the mount's ID. This applies to the share's root, the source's root, each known mount point that a walk opens, and a commit's home and locked directories.
Mirrors scan their source and commit by the same code. `history` checks the recorded disks as a `get` does.

| Option | Verdict |
|---|---|
| Fail if any mount changed during the scan | A host that starts containers would never finish a long scan |
| Require only that a mount point differs from its parent | Accepts another volume, and a sandbox's bind mount of the bare directory |
| Compare with the mount IDs at the request's start | An automount that expires would fail a waiting `put`, and the table's IDs are reused |
| Compare `FileStatus::mount_id` with the table | Built first, and every mount failed: since Linux 6.8 that field has the unique ID, which the table lacks |
| Judge the open handle by the current table | Chosen |

Two threads could also replace each other's update of the record, and lose a new disk. An update now writes only if the record is still the one that it read, and otherwise starts again.

**Cost.** A walk of a tree with mounts inside reads the table once, and again after each change. So does each commit to a path on a mount. Other trees cost nothing.
A `get` of a tree with 300 mounts took 0.54 and 0.69 s instead of 0.25 and 0.19 s, on a loaded machine.
`history` of a path fails while a disk at or below it is missing.

The first version judged only a commit's home, on the guess that an inner disk could hardly be absent at each of a dozen steps and present at the check. The steps come in bursts, and a commit is retried 20 times:
with a remount every 1.5 ms, 35 of 43 confirmed puts were beneath the mount point. The check now judges a handle that has the commit's lock, through which every later step passes.
That still lost 2 of 2,000, by reading through the lock that an earlier attempt had left beneath the mount point. Each later step therefore also requires the mount that was judged. None of 12,800 was lost after that.

**What remains.** `history` reads no record through a judged handle, so a remount during it can omit commits from one answer.
With a remount every 1.5 ms, 14 of 78 answers were empty (T24). Beside four copies of that test, `test_removed_mount_point_is_forgotten` failed in 1 of 12 runs.
By reading, `IsMissingFromMounts` gives up if any mount of the host changes during each of its 8 attempts. So each worker of the process tests has its own mount namespace.

**Tests.** The five tests with `remounted` in their names, `test_bare_mount_point_is_never_the_source`, `test_history_of_a_missing_inner_disk_is_an_error` and `test_removed_mount_point_is_forgotten` in
`test_transfer_absence.py`, and `MountRecordTest.UpdateKeepsTheDiskThatAnotherThreadHasRecorded`. The tests of the bare and the removed mount point passed before the fix too.
