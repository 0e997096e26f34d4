# A transfer reverted a chmod that was made during it

**Found by** an independent, model-run test of the changed preconditions.

**Symptom.** The owner ran `chmod 600 key` while a put waited. The put had equal content, exited with 0 and set 0644 again. So did one with other content.

**Cause.** A changed stamp only caused a comparison of the content. The observation had no mode.

**Fix.** A snapshot has a file's mode, and a mode that is neither the observed nor the new one is a conflict. Keeping the foreign mode instead would exit with 0 and a copy that differs from its source.
If the file was not observed, or a predecessor wrote it, the check needs a native file system, tmpfs, overlayfs or ZFS (a second test found the gap on tmpfs): others may store another mode than the one that was set, and two equal transfers would conflict.
The completion of an interrupted commit skips it for the same reason.

**Cost.** Lists of snapshots have format version 2, with up to 3 more bytes for each entry. Version 1 is still read.

**Test.** `test_chmod_during_the_wait_for_another_transfer_is_a_conflict`; `test_transactions_of_release_0_3_0_continue` reads version 1.
