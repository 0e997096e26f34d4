# An earlier transfer undid a later one through FUSE or a network mount (partly open)

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** A slow `get --delete` updates a tree through bindfs or sshfs. A later put into that tree is confirmed, and the get deletes
its file. A test for the fix showed more: with one destination, the later transfer publishes the earlier one's staged file, into which that keeps writing.

**Cause.** The lock of a directory is local to each mount, so a running transfer looks interrupted. Only a put had an ownership to revoke.

**Fix.** The earlier transfer now fails. A get on such a mount has an `owner`, like a put. Any other get has a marker that a later
transfer deletes. Partial data is copied to a new inode before its reuse on such a mount, or if a lease shows a writer. Checking the
staged name before each write was tried first, but a pause can fall between the check and the write.

**Cost.** Resuming on such a mount needs room for a second copy of one partial file, which is otherwise sent again.
A killed get on such a mount blocks other users' overlapping transfers through other mounts, as an interrupted put does. The
independent, model-run review showed that it did so on the same mount too, where the lock proves its end. It now names its mount
(`test_killed_get_blocks_no_other_user`). On a full disk it uses the marker, so that it can still delete
(`test_get_frees_a_full_disk_through_bindfs`).

**Still open,** each with an expected failure.

- The later transfer does not wait. Neither bindfs nor sshfs forwards locks by default, so a suspended transfer and a dead one leave
  the same state. Waiting for both would hang after every crash.
- Another user cannot delete the marker of a local get. Failing instead would let every killed get block the share's puts around it.
  The same holds for a get that began on a full disk (`test_get_that_began_on_a_full_disk_does_not_undo_a_later_one`). Requiring its
  `owner` was tried, and kept `--delete` from freeing that disk.

**Test.** `test_get_does_not_undo_a_later_transfer_through_another_mount`, `test_get_does_not_damage_a_later_file_through_another_mount`,
`test_put_waits_for_a_get_through_another_mount`.
