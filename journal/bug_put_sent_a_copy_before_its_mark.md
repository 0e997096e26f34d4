# `put --delete` sent an emptied copy before its daemon had marked it

**Found by** an independent, model-run test of [the mark](bug_connected_mirror_was_not_marked.md). For up to 5 s after a mirror's copy was emptied, a `put --delete` of the directory above deleted those
files in the share. The new tests showed that a removed copy, or one with only its dotfiles left, was never refused.

**Cause.** The guard depended on a poll. A command cannot read the daemon's records, so it knew a copy only by the mark.

**Fix.** Each mirror publishes its resolved path and its fill record in memory. A `put --delete` fetches those that overlap its source, and compares them with the disk itself, as a part of
[the location check](absence_is_not_deletion.md). That runs at an instant at which the scanned entries are stable, so no window remains. The daemon cannot do the comparison: its event loop must not touch the copy, and
the mirror's thread may be in an update for hours.

A share's stricter rule, which refuses any copy that is not as it was filled, was not taken: an unfilled copy that has files may be the last one, and `put` is how its source is restored.

**Cost.** One local call for each `put --delete` of a tree. Copies are matched by path, so behind a bind mount, or for another daemon's mirror, only the mark protects. A command in a container that has other files at a
mirror's path can be refused, and then needs `--exclude`.

**Tests.** `test_put_refuses_a_copy_that_has_just_been_emptied` and the next two in `tests/process/test_mirror_storage.py` fail without the fix.
