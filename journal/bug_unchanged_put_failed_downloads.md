# A put that changed nothing failed running downloads

**Found by** the independent, model-run test of clients and transfers.

**Symptom.** They reported "changed during the transfer".

**Cause.** Symlinks were always replaced, which changed the tree's version.

**Fix.** A symlink with the same target and time stays.

**Test.** `test_upload_that_changes_nothing_does_not_fail_a_download`.
