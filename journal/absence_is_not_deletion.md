# Telling a missing source from an empty one

**Problem.** Eleven reports had one shape: something other than a user's deletion made entries vanish from a source, and
`--delete` copied that. The causes were a deleted build, an unmounted or replaced disk, an unfilled mirror, a reinstalled
office and a read error. Each check that existed ran once, when a request arrived, and the scan could come minutes later.

**Rules.**

| Rule | Where |
|---|---|
| A scan counts only if its path leads to the same root, mounts and filled mirrors at an instant at which its entries are stable | `Source::TakeSnapshot`, `OpenCheckedSource` |
| A commit counts only if, under its locks, its share and its mounts are still there | `TransactionOptions::check_location` |
| Storage has an identity: each mount in a node's record, and each share in its mirrors' records | `mount_record.cc`, `LoadStorageId` |
| A read error at the source blocks deletions, and a source without files deletes only with consent | `commit_plan.cc` |

The location check opens the whole request again instead of repeating selected tests, so a later condition of opening
applies to it too.

**Options for the scan.** Only the chosen one was built; the others failed on paper.

- *Test the root's link count.* It misses a half-deleted build, and a directory that is reused for the next one.
- *Check the path after the scan.* Correct, but a symlink that moves during the hashing would fail a `put`, which the
  manual promises that it does not. A publisher that is faster than the hashing would starve every reader.
- *Chosen: one more walk before the hashing, then the check.* If the hashing finds the same stamps, the tree is the one
  that the path led to. Otherwise the check runs again. A `put` makes that walk on a thread, beside its first round trip.
- *Check each reader of a shared scan.* A reader that arrives during the first walk needs its own proof. Putting the
  requested path into the scan's key is simpler, and costs a second scan if some read `latest` and others its target.

**Options for the identity.**

- *A file in the share.* A read-only share cannot have one, and a copy of the disk would carry it.
- *`f_fsid`.* XFS derives it from the device number, which a reboot changes. It is used only on ext4, whose root has a
  birth time in whole seconds.
- *Refuse a new disk only while it is empty.* A restore that is half done would then prune the mirrors, which may be its
  source. So any other disk needs the operator, unless it holds only a mirror.
- *A random ID in `state_dir`.* A reinstallation that keeps the data disk would block each mirror that was offline. The ID
  starts as the identity of the share's directory and is then stored, so it changes only if both are lost. A test broke
  that, and [the random ID replaced it](storage_identity.md).
- *Only the rule for empty sources.* It passes the reported case, but the first `put` to the reinstalled office defeats it.

**Cost.** Loopback and tmpfs, on four cores of a machine at a load of 30 to 50; three alternating runs against 0.3.0, in
ms. The new build also had other fixes of the same release.

| Case | 0.3.0 | New |
|---|---|---|
| `get` of a tree with one file, median of 30 | 21.3, 20.0, 23.4 | 21.7, 20.2, 19.7 |
| `put` of it | 21.2, 19.2, 19.0 | 23.3, 19.2, 19.7 |
| First `get` of 30,000 files | 1,963, 1,952, 2,058 | 2,684, 2,115, 2,149 |
| `get` after one of them changed | 1,581, 1,870, 1,472 | 2,403, 1,683, 1,808 |
| First `put` | 1,939, 1,977, 1,785 | 2,596, 1,753, 1,483 |
| `put` after one change | 1,852, 1,668, 1,591 | 2,293, 1,832, 1,606 |

The medians for large trees rose by 9 to 14% for `get`, and moved by -10 to +10% for `put`; the load is as large an effect.

**Campaign.** `fault_injection.commands.source_campaign` found 44 wrong results in 770 successful transfers of 0.3.0
(seed 1, 8 rounds): 38 from an unmounted source disk, 2 from a deleted build and 4 in puts.
The new build had none in 4,307 (seeds 101, 202 and 303; 55 rounds).

**What remains.** A disk that was never seen mounted, and a `get --delete` from a reinstalled office that already has
new files, are protected only by the rule for empty sources: a command keeps no record of its source.
