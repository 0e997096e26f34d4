# A delayed put overwrote a later get into a bind-mounted subdirectory of a share

**Found by** the independent, model-run review of the transfer fixes.

**Symptom.** `home/project` was bind-mounted at `share/project`. A put to `project/scene` was delayed, a later get on the
server to that file exited with 0, and the put then overwrote it.

**Cause.** Transfers are ordered by the first alias of their destination. The daemon recorded a get only if that overlapped
the first alias of a share's root. A subdirectory of the share that is mounted elsewhere had the same effect.

**Fix.** The daemon compares the get's path with the aliases of everything in the share, which it derives from the mount table.

**Cost.** None measured.

**Test.** `test_refused_put_does_not_undo_a_get_through_a_bind_mount`.
