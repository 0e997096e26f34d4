# A publisher that exited on a full Btrfs disk blocked its mirrors

**Found by** reading the fix of [a similar bug](bug_unrecorded_scan_times.md), and then reproduced on real processes.

**Symptom.** The publisher's `state_dir` was on a full disk during a publication and until its exit. After the restart, mirrors reported "has been restored", and refused each deletion.

**Cause.** The scan clock's fallback overwrites its file, which needs a free block on Btrfs.

**Fix.** If that fails too, the clock's state goes into an extended attribute of its directory. Btrfs stored it even when no further file of 1,500 bytes could be written.
The daemon also advances the file's modification time, and the attribute counts only while the original file has that time.

The first version tied it to the file's content, and an independent, model-run test took a mirror back: no write had succeeded since the backup, so a restore in place left the same content, inode and attribute.
A restore that keeps times now resets the time, and one that writes the file sets another.

A file with a hard link gets no attribute, because its backup would get the new time too. That case is part of T14; the first version passed it.

## The history on a full disk

An independent, model-run test published a file while the state disk was full, restarted the publisher and deleted the file. The stored history still had the state before it, with its old discovery time, so mirrors took the deletion for a restore.
A history whose write fails is now deleted, so the next process announces a new publication, without ancestors. `test_deletion_of_what_a_full_state_disk_has_not_recorded_is_followed` shows it.

## If the disk accepts no write at all (T14)

This assumes that the daemon can write nowhere that a restore also reverts. A writable share could hold the clock, but the daemon keeps no state in shares, so for those T14 has a fix that was not tried.
The publisher announces build 2 without storing anything, and exits. In one history, its owner then deletes the build. In the other, the file system returns to a snapshot from before build 2, with the same inodes. Both leave the same `state_dir` and the same files.
A mirror with build 2 must follow in the first and must not in the second. So an implementation has three choices: announce nothing that it cannot store, follow in both, or refuse in both.
The first stops all publications while the state disk is full, and the second gives a wrong answer. The mirror refuses, says why, and follows a new symlink or `allow_empty_source`.
The histories differ in the change times of the share's directories, but so does a restore that is followed by any write there.

**Tests.** `test_restore_in_place_after_a_full_disk_rolls_no_mirror_back`, `test_exit_on_a_full_copy_on_write_disk_is_no_restore`, and for T14 `test_exit_without_a_writable_state_disk_is_no_restore` and `test_exit_on_a_full_disk_with_a_hard_linked_backup_is_no_restore`.
