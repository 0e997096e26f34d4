# A put undid a later get in a container's volume (partly open)

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** A container has the daemon's socket, and a subdirectory of a tree as its volume. Its get does not wait for a put of that
tree, which then deletes the file.

**Cause.** The container sees nothing above its volume, and its path meant nothing to the daemon.

**Fix.** A get also names its destination by device and path within that file system. The daemon translates that, makes the get wait
for a running put, and fails the earlier puts that are interrupted or delayed.

At first every later get failed a resumed put. The independent, model-run review showed that for a get which excluded the put's tree
(`test_put_resumes_after_a_get_that_excludes_its_tree`), so translated gets now have their own records. Such a get also
kept its lock while it waited, and so passed a waiting put (`test_get_in_a_container_waits_for_an_earlier_waiting_put`). It now releases it.

**Still open,** each with an expected failure.

- The fix does not order gets that reach a tree from different mount namespaces. They write without the daemon, and neither one's
  mount table shows the other's path.
- A reader that cannot reach a tree's root, from a container or through a mount of a private directory, does not see its marker. A
  writer cannot know which subdirectories are mounted elsewhere, now or after its crash. Only a marker in every changed directory
  would do; that was not built.

**Test.** `test_get_in_a_container_waits_for_a_transfer_around_its_volume`, `test_get_in_a_container_cancels_an_interrupted_put`,
`test_mounted_part_of_an_incomplete_tree_is_no_source`.
