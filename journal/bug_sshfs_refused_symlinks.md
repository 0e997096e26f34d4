# No tree with a symlink could be received on sshfs

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** "cannot create symlink: No such file or directory", and the tree stays incomplete.

**Cause.** SFTP sets the time of a symlink's target, which does not exist in the staging directory.

**Fix.** On remote file systems the time is first tried on a symlink to itself, and omitted if that fails. Ignoring the error would
have changed the time of any target that does exist.

**Test.** `test_symlink_arrives_where_its_time_cannot_be_set`.
