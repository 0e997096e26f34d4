# A put undid a later get in a container's volume (partly open)

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** A container has the daemon's socket, and a subdirectory of a tree as its volume. Its get does not wait for a put of that
tree, which then deletes the file.

**Cause.** The container sees nothing above its volume, and its path meant nothing to the daemon.

**Fix.** A get also names its destination by device and path within that file system. The daemon translates that, makes the get wait
for a running put, and fails the earlier puts that are interrupted or delayed.

The independent, model-run reviews rejected three variants. Failing a resumed put after every overlapping get also failed it after
an outer get that excluded its tree (`test_put_resumes_after_a_get_that_excludes_its_tree`). Counting only translated paths missed a
volume with the host's path (`test_get_in_a_volume_with_the_hosts_path_is_not_undone`). So every get inside the put's tree counts.
Releasing the get's lock while it waited let later puts pass it, and left its new tree marked. That was undone.

**Still open,** each with an expected failure.

- Such a get holds its lock while it waits, so it passes an earlier waiting put, which then fails.
- The fix does not order gets that reach a tree from different mount namespaces. They write without the daemon, and neither one's
  mount table shows the other's path.
- A reader that cannot reach a tree's root, from a container or through a mount of a private directory, does not see its marker. A
  writer cannot know which subdirectories are mounted elsewhere, now or after its crash. Only a marker in every changed directory
  would do; that was not built.
- An interrupted put overwrites such a get if the history is lost first, as at a reboot. No fix was tried.

The last review also found an unfixed side effect (`test_put_that_followed_a_simultaneous_get_resumes`, expected to fail):
a put that followed a simultaneous get inside its tree
fails instead of resuming, because that get is compared with the put's start and not with its turn.

**Test.** `test_get_in_a_container_waits_for_a_transfer_around_its_volume`, `test_get_in_a_container_cancels_an_interrupted_put`,
`test_mounted_part_of_an_incomplete_tree_is_no_source`.
