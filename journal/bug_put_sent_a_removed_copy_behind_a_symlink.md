# `put --delete` sent a removed copy whose `path` is a symlink

**Found by** an independent, model-run test of [the previous fix](bug_put_sent_a_copy_before_its_mark.md). From about 5 s after the symlink's target was removed, a `put --delete` of the directory above it deleted the copy's files in the share.

**Cause.** `weakly_canonical` does not follow a symlink whose target is missing. The mirror's next review reported the symlink's own path, which the uploaded tree did not contain.

**Fix.** `CopyLayout::Load` also follows such symlinks, at any component of the path.

**Test.** `test_put_refuses_a_removed_copy_whose_path_is_a_symlink`.
