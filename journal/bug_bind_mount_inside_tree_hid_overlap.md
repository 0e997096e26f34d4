# A tree's put overwrote a later transfer below a bind mount inside it

**Found by** reading the code after [the previous fix](bug_get_through_bind_mount_was_not_recorded.md).

**Symptom.** `assets/data` was also mounted at `game/data`. A put of `game` was refused, and a later put or get wrote
`game/data/file` or the tree `assets`. The first put then overwrote that file. Running transfers to the two trees did not wait
for each other either.

**Cause.** Transfers were ordered by the first alias of their destination. That of `game/data/file` is below `assets`, and so did not
overlap `game`. Locks were tested only above and below a tree's root.

**Fix.** The queue, the history and the tickets use every path at or below which a destination's entries appear. A tree also tests
the locks above each of them.

The independent, model-run review found that unrelated trees then cancelled each other's interrupted puts, if a mount was hidden, excluded or
read-only. Such mounts no longer count, and each remaining path is confirmed by its inode. A second review found that this dropped
paths in a directory that the daemon may not search, so those count unconfirmed. The daemon cannot see a lock there either, so a get or put
whose destination has several paths keeps its ticket until it ends. Each mounted directory is examined once: doing so per path made a
put take 7 s beside 300 mounts.

[Locks on the mounted directories](bug_private_mount_hid_transfer.md) cover a deleted ticket file.

**Still open,** with an expected failure. A hidden mount in such a directory can fail an unrelated delayed put; ignoring those
paths lost data instead.

**Test.** `test_refused_tree_does_not_undo_a_transfer_below_its_bind_mount`, `test_trees_that_share_a_bind_mount_take_turns`,
`test_trees_without_a_common_writable_directory_do_not_wait`,
`test_transfers_keep_their_order_through_a_mount_of_a_private_directory`.
