# A transfer of `SYMLINK/..` replaced the copy of another directory

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** `game/tools` was a symlink to `engine/tools`. `put --delete game/tools/.. SHARE/` wrote `engine` over `game`. So did a get.

**Cause.** The kernel resolved the source, but its name was derived from the text of the path.

**Fix.** A put takes the name of the directory that it opens if the text names another one. A get takes its turn before it can
resolve the path, so it fails if the server says that the text names another directory, and the destination depends on that name.

**Cost.** A get of `latest/bin/..` into a directory fails too if `latest` is a symlink at a server of 0.2.0.

**Test.** `test_parent_of_a_symlink_does_not_replace_another_tree`.
