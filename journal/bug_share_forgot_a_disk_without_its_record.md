# A share forgot a missing disk after a full disk, a rollback or a rename

**Found by** an independent, model-run test. In each case `get --delete` then deleted that disk's files, also with 0.3.0.

| Trigger | Cause | Fix |
|---|---|---|
| `state_dir` was full when the disk was seen | The failed write was only logged | The record stays in memory, and each request repeats the write |
| The share's symlink moved away and back | Another root replaced the record | The record keeps the mount points of the last 64 roots, which apply when their root returns |
| The share's directory was renamed away and back | The same, and the mount point then looked removed | A removal must also show through the share's open root |

Refusing a disk that cannot be recorded would fail every new share while `state_dir` is full. Keying the record by the configured path would refuse each move of the symlink to another disk.

**What remains.** A restart while `state_dir` is still full loses the unsaved entries. Renaming a directory between the root and a bare mount point counts as removing that, if a request sees it.

**Tests.** `test_inner_disk_is_remembered_after_a_rollback_of_the_shares_symlink`, `test_inner_disk_is_remembered_while_its_record_cannot_be_written`,
and `MountRecordTest`'s `DisksOfAnotherKeyApplyOnlyWhenThatReturns` and `RenamedRootRemovesNoMountPoint`.
