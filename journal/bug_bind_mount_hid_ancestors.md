# A bind mount hid a directory's ancestors

**Found by** the independent, model-run test of clients and transfers, and that of the operator's tools.

**Symptom.** A put through a bind mount was overwritten by an earlier put of the tree around it. A share
served a `state_dir` that was mounted from inside it.

**Cause.** `..` at a mount's root leads to the mount point's parent.

**Fix.** Locks, the upload queue and the checks of shares consider every path that the mount table gives a
directory. A directory that this process sees through no mount stays unknown.

**Cost.** Each request reads the mount table a few times.

**Test.** `test_transfer_through_a_bind_mount_waits_for_the_tree_around_it`,
`test_share_with_a_mount_of_the_state_directory_is_refused`.
