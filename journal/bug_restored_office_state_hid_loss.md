# A restore of `office.state` hid that of the revocations

**Found by** the independent, model-run test of the operator's tools.

**Symptom.** Both files of the only office were damaged, and were restored one at a time. It became ready by itself, and served a
member that had been revoked since the backup.

**Cause.** Only `office.state` remembered the detected restore. The next save made the old revocations an original again.

**Fix.** The flag is also in `revocations.state`, as the ledger's is in its own file. It is saved atomically with what it describes.
Not saving until the office has caught up was rejected, because the repair publishes revocations before that.

**Cost.** The second byte of that file, which was always zero, can be 1.

**Test.** `test_restore_of_the_office_state_does_not_hide_that_of_the_revocations`.
