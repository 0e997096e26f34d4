# The first `put` to a reinstalled office still emptied its mirrors

**Found by** an independent, model-run test, in its review of an earlier fix.

**Symptom.** The mirrors deleted every earlier build if the office returned from a backup of `state_dir` or from a disk
image, if they had followed another office meanwhile, or if one entry of the source had always failed.

**Cause.** A backup and an image both reproduced the storage ID. A mirror remembered only the last origin's, and only
after an update without failures.

**Fix.** [The ID is random, and a mirror keeps one for each origin](storage_identity.md). A changed one is adopted only
by an update that could have deleted.

**Cost.** A mirror that is offline from the loss or restoration of its source's `state_dir` until a deletion needs
`allow_empty_source` once.

**Tests.** `test_source_with_another_state_deletes_only_after_it_has_matched` and
`test_mirror_remembers_the_storage_of_each_origin` fail without the fix.
