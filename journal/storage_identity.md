# A record holds only for the storage that it was written for

**Problem.** An independent, model-run test broke [the first design](absence_is_not_deletion.md) in five ways that lose
or hide data. In each, a record was trusted although nothing tied it to what a path showed now: a storage ID from a
backup, a fill record from before a new disk, a line of the mount table under a later mount. Or a record existed and the
reader did not consult it.

**Rules.**

| Rule | Where |
|---|---|
| An origin's storage ID is random, and lasts only as long as the original of its file | `LoadStorageId` |
| A mirror keeps the IDs of each origin that [have had its files](bug_mirror_after_restore.md), from its first commit on | `LocalCopy::RecordFill` |
| A copy is filled while its root and its mounts are those that an update has filled, and none has been emptied | `ListCopyParts` |
| A mount counts only if a lookup of its mount point ends in it | `FindVisibleMount` |
| A disk that any share or mirror of the node has seen is required for the paths below it | `CheckAncestorsAreMounted` |

**Options for the storage ID.** Only the last was built.

- *A new ID for a restored `state_dir` with another directory.* The usual recovery is a disk image plus a backup, and the
  image reproduces inode, birth time and UUID.
- *A random part in an extended attribute of the share.* A read-only share has none, and a later image has the same one.
- *The ancestry.* A restored history has the mirror's version as an ancestor whether or not the files survived.
- *Chosen: a random ID in a file that detects its own restoration.* It needs no property of the share.

Its cost is the one for which the first design had rejected it. After a reinstallation or restoration that keeps the
data, a running mirror adopts the new ID at once. One that is offline until the source also deletes a file needs
`allow_empty_source` once. That is a refusal with a remedy, against the loss of the last copy.

**Options for the fill record.**

- *Invalidate it when the mount record accepts a new disk.* A share can see the disk before the mirror does, and a
  directory that is created again on the same disk changes no mount.
- *Store the mount table's identities.* An idle automount has none, so a copy would alternate between the two states.
- *Chosen: open the root and each mount point, and store identity and emptiness.* The identity is left out where inode
  numbers are unstable, so there only an empty part is recognized.

The first build refused the copy of an office that had been restored whole, and four cases of
`test_restored_office_rolls_no_mirror_back` failed. A mirror now hashes such a copy against its own record, without the source.

**Leads that led to no change.**

- *A build that is read by its own name during `rm -r`.* With 300 files and one deletion every 2, 20 and 200 ms, 0, 3 and 5
  of 5 runs of `get --delete` succeeded and copied the deletions so far; 0, 4 and 5 with 0.3.0. Between two deletions, the
  tree is exactly one whose owner has deleted those files and stopped, which must be copied. No reader can tell the two
  apart, so the manual names the limit.
- *The mount record of a removed share blocks a new mirror on its retired disk.* A share that is replaced by a mirror while
  its disk is unmounted looks the same. The error names the record to delete.
- *`outcome_unknown` for a conflict.* A conflict that a retry finds is reported as such
  (`test_put_whose_retry_finds_its_precondition_broken_reports_a_conflict`). If the reply with the conflict is lost, the
  transaction may have no record left, and the retry reports `outcome_unknown`. So it does if the destination was deleted or
  its symlink moved. All eight variants gave the same result on 0.3.0. The answer is true, and a better one needs a stored
  record of each refusal.

**An ID that an office passes on.** A second test showed that the guard of the office is no substitute for the mirror's own.
Only the last option was built.

- *Adopt a new ID only from the origin itself.* After each restoration, every home that names a mirroring office would need
  `allow_empty_source` at its next deletion.
- *An office with extra files passes on its old ID.* A home with a file that this office never had would then delete it.
- *It passes on a derived ID.* Each failover from such an office to the origin would look like a reinstallation.
- *Chosen: one bit of the ID says that the files are all on that storage.* The guard ignores the bit, and adoption needs it.
  An office clears it if it has no `delete` and may have extra files, or has yet to adopt the ID itself.

An operator who confirms a loss must now do so at each mirror that has the files, not only at the offices. Old files that an
office keeps by `exclude` do not clear the bit; that office still has them.

**Cost in time.** A repeated `get` of an offered mirror with one file, on loopback at a load of 40; medians of 60 in three
alternating runs: 17.1, 16.3 and 11.4 ms with 0.3.0, and 14.8, 15.7 and 11.4 ms now. Nothing is added for each file, so large trees
were not timed.

**What remains.** A rollback of a whole machine's disk that keeps birth times keeps the ID. An `any:` mirror has no ID for an
office whose builds it has never taken.
