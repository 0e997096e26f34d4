# `get --before` returned another directory's files

**Found by** an independent, model-run test.

**Symptom.** A `put` replaced the directory `current` by a symlink to `v2`. `get --before` of `current` delivered the old files of `v2`.

**Cause.** The path was resolved in the present tree.

**Fix.** Symlinks are followed only until the path reaches the commit's destination, since a commit follows none below that. Following none at all would have broken a `put` through `latest`.

**Cost.** A path through a symlink inside the commit's tree must name its target.

**Test.** `test_get_before_follows_a_symlink_only_to_the_commits_destination`.
