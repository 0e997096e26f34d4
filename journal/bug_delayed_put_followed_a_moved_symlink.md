# A delayed put followed a symlink that had moved since its start

**Found by** an independent, model-run test.

**Symptom.** A `put --delete` to `latest` was delayed for 4 s while another member moved that symlink. It succeeded, and replaced the new build. The files were retained.

**Cause.** The new target's entries were older than the command, and nothing looked at the path that led to them.

**Fix.** If a symlink on the way to the destination has a change time between the start and the observation, every entry counts as changed. That includes the symlinks in a target.

**Cost.** One `statx` for each name of the path. Creating the symlink again with the same target in that interval is a conflict too.

**Test.** `test_symlink_that_moves_before_a_delayed_put_arrives_is_a_conflict`.
