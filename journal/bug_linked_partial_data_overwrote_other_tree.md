# After `cp -al`, a transfer to the copy rewrote the original's file

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** `cp -al stable beta` runs during an update of `stable`, which then succeeds. A later transfer to `beta` changes the content of `stable`'s file.

**Cause.** The copy shared the staged file, which the first transfer published and the second reused in place.

**Fix.** A staged file with several links is copied before its reuse. A linked change log is replaced instead of truncated.

**Test.** `test_transfer_to_a_linked_copy_does_not_write_the_originals_file`,
`test_transfer_to_a_linked_copy_keeps_the_originals_change_log`.
