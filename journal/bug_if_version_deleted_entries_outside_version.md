# `--if-version` deleted entries that no version covers

**Found by** independent, model-run tests of transactions and of a studio's work.

**Symptom.** `put --delete --if-version` exited with 0 and deleted a new file that the daemon could not read, or a new symlink to a target outside the tree.

**Cause.** A version omits such entries and special files, but the plan checked no single entry under that precondition.

**Fix.** Displacing an entry that the version omits is a conflict. Adding these entries to the digest would have changed stored versions, and keeping them silently
would make `--delete` report a match that does not exist.

**Cost.** A tree that has such an entry for good needs `--exclude` for it.

**Test.** `test_if_version_does_not_delete_an_entry_that_the_version_omits`.
