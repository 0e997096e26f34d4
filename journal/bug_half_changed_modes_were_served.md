# A tree whose modes were half changed counted as intact

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** The office was killed in a put's commit. A get then exited with 0, with 5 of 4,000 files executable, or with
read-only directories as writable.

**Cause.** Only renames and deletions marked the tree. Every existing directory was made writable, whether or not it changed.

**Fix.** A directory becomes writable only for a change in it, which marks the tree first. Files that only get a new mode are logged,
and mark it too. New times and a directory's new mode still do not.

File systems that ignore modes are not marked. Two independent, model-run reviews showed that the staging directory's mode does not
identify them, with a mount's umask or a default ACL, so the receiver tries a change of mode.

**Cost.** Three more syncs and a `stat` per unchanged file if any mode differs.

**Test.** `test_unchanged_read_only_directory_never_becomes_writable`, `test_tree_with_half_changed_modes_is_no_source`.
