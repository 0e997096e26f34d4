# A put overwrote a later get through a mount of a private directory

**Found by** the independent, model-run review of [the ordering by bind mounts](bug_bind_mount_inside_tree_hid_overlap.md). The
second case was found by reading the code, and shown on real processes.

**Symptom.** `game/data` is also mounted at `work`, whose user cannot search `game`. A put of `game` is running, and that user's get
into `work` is confirmed. The put then overwrites it if `SOCKET.download-order` was deleted, or if the put was interrupted and resumes.

**Cause.** The get can neither test the put's lock nor revoke its ownership, since both are in `game`. Only a ticket showed the put,
and only while it was connected.

**Fix.** Both users can reach the mounted directory itself, so a tree's transfer now holds a lock on each such subdirectory. A
transfer honours it if it cannot search one of that directory's paths. Honouring it always would let any reader of `/` block every transfer.
A resumed put with such subdirectories also consults the history of downloads.

**Cost.** One descriptor per mounted subdirectory, which cannot be unmounted meanwhile. A put to such a tree fails instead of
resuming after a reboot or a loss of the history. Repeating it reuses its data.

**Still open,** with an expected failure (`test_resumed_put_does_not_undo_a_get_through_a_removed_mount`). The independent, model-run
review showed that the put still overwrites if the mount is removed before it resumes, because the history has only the get's own
path. No fix was tried. Recording every path of the destination should do, once hidden mounts are filtered out.

**Test.** `test_get_waits_for_a_put_in_a_share_that_it_cannot_search`,
`test_get_cancels_an_interrupted_put_in_a_share_that_it_cannot_search`.
