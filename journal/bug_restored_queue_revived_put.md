# A restored state directory revived a superseded put

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** `state_dir` was copied while a put waited. A later put superseded it and exited with 0. After a restart from
the copy, the first put overwrote it.

**Cause.** The history detected copies, but the queue did not, and a restored put is exempt from the history. Looking
for the same mistake showed that the history passed a hard link from before a restart.

**Fix.** The queue has birth times too, and a copy is ignored. An inode with other links gets a byte that invalidates its checksums when either
file is replaced or deleted.
A history that the daemon can neither update nor delete goes out of date too. Ignoring it at the next start was tried, and the
independent, model-run review passed that by repairing the disk first. A transfer that it would lack now fails.

**Cost.** Waiting puts fail after a restore. No share can be written while the state disk is read-only; a full one does no harm. A disk snapshot keeps birth times, and has
[its own fix](bug_snapshot_revived_put.md).

**Test.** `test_restored_file_does_not_revive_a_superseded_put`
and `test_read_only_history_does_not_hide_a_later_put`.
