# Transfers as transactions

[Transfer storage](../docs/internals/transfer-storage.md) specifies the result. This page says why it is so.

## The problem

0.2.1 promised that a transfer never overwrites one that *started* later. It derived that order from a queue, a history of start times, a witness in
`/dev/shm`, byte-range locks and a table of mounts: 1,854 lines, with twelve known issues. Three more overwrites of a confirmed `put` were then found: after two
restarts, after a reboot with an equal file, and after a restored `state_dir`. Each ended in a plain `rename()` over the other's data.

No implementation can keep that promise. B reaches an idle server, which cannot tell "there is no A" from "A started earlier and is delayed", so it must run B. A then
fails or overwrites B, and if A was delayed before it saw the destination, nothing in its request shows that B is newer. Only a precondition that is fixed before A starts
(`--if-version`, `--if-absent`) closes that interval. The strongest default is: validate what was observed, and retain what is displaced.

Two more limits are inherent. There is no conditional rename, so against other programs a commit can only exchange, inspect what it displaced, and put it back. And no call
renames several files, so an update in place can be interrupted and must then be marked.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Exclusion | A directory that is renamed into each changing directory, and through whose name every change passes | `flock`: not shared between FUSE mounts or machines, and a suspended holder cannot be fenced. One lock at the root: a mounted subdirectory does not see it |
| Location of the transaction | In the tree, and moved to the history afterwards | One store per share: another mount or quota than the destination's, and no such place for a `get` |
| A new tree | A placeholder that counts as absent; see below | Staged in its parent, and invisible until one rename |
| Staged files | Flat, by path, and assembled at the commit | Staged under their final names: the plan can change until the commit, for example after another's equal upload |
| Another mount, subvolume, project, group or ACL | One rule: copy the file into the stage | A transaction directory per mount, and 0.2.1's trick of creating each file in its final directory |
| Recovery after a crash | The ordinary commit again, with a guard | Rolling back: it would undo a later commit that had found the new content equal |
| A directory that is deleted | One rename, then a check of everything in it. Writers inside check their ancestors' locks | A lock in each of its directories: three entries to create and remove per directory |
| Equal names | A probe in the directory | A folding table: exFAT tells U+0131 from `i`, and the table did not |
| Mode and time of kept files | Set after the commit, unfenced | Marking them: they are no part of the version |

### A new tree

The first version staged a new tree in its parent, to avoid a notion of "absent, but there". That gave two staging rules, `rm -r DEST` left 40 GB of an interrupted download
behind, and a `get` of a tree that was arriving failed instead of waiting. A placeholder needs three things to be exact:

| Question | Chosen | Rejected |
|---|---|---|
| Creation | Built under a reserved name, and renamed | `mkdir` and then the marker: a crash between them leaves a valid empty tree, and `get --delete` of that empties a mirror |
| The first commit | Deleting the marker is an ordinary, fenced change | Deleting it afterwards: two `--if-absent` of an empty tree take no lock, and both succeed |
| Removal after a failure | Under the parent's lock, which every commit below checks | Two `rmdir`: the same empty tree after a crash. A plain rename after a check: a suspended caller takes away a later commit |

The simulation finds both the late deletion of the marker and the two `rmdir`. It found the latter only once it had a scenario whose source fails, because no other reaches the removal before its fault.

The cost is that a crash within the commit now leaves a new tree marked, like an update. Files still do not appear one by one as in 0.2.1: a failed transfer would then have changed its destination.

## What each mechanism gains

The simulation had 113 tests when this was measured. Each row removes one mechanism from the production code.

| Removed | Failing tests |
|---|---|
| The sync of the markers before the first rename | 24 |
| Validation under the locks | 18 |
| The guard that lets an interrupted commit continue only while its markers stand | 10 |
| The test for others' locks in directories that are only read | 3 |
| The check of each displaced entry | 1: another program's edit is lost |
| The test for locks of ancestors | 1 |

The checkers also detect five faults that are planted in the file system or the reader. Without the fence, two overlapping updates of the same files still end well, because
the check of the displaced entry reverts the loser. Write skew exposes it.

## What the simulation found

An exhaustive model of two directories had found no violation in the design. It had no power loss, no recovery, no readers and no hashing. The first implementation had these bugs:

| Found by | Bug | Fix |
|---|---|---|
| A suspension at every call | A file was replaced between `stat` and the hash, and the new digest was recorded with the old stamp: a lost update | `stat` again after hashing |
| | An owner listed its lock, another revoked it, and the displaced entries were never collected | Revoke first, and act only on a later listing |
| A power loss at every call | `names` was deleted durably, but the renames out of the stage were not | Sync the stage first |
| | A marker came back without its `names`, nobody could clear it, and a resumed `put` applied twice | The same, and such a marker does not satisfy the guard |
| Random schedules, seed 133 | A reader ignored a lock that had changed nothing yet, and saw a later commit without that earlier one | Readers wait for every lock |
| One schedule in thousands | Two `--if-absent` both succeeded: the resumed one took the other's equal content for its own | A conditional commit records its last rename, and is unknown without that |
| | A directory was deleted with an interrupted commit's displaced entries in it, which `history` could then not find | Take them out first |

Three rarer forms of the same bugs took 12,000 to 20,000 schedules each. After their fixes, 120,000 schedules had no violation.

The checker itself needed two corrections, both for specified behaviour: missing parents are created outside the commit, and a created or deleted directory is whole, and so readable, inside an incomplete one.

Tests on real file systems found what the model lacked: `--delete` needed free space for its own records; a revert hid an edit that another program had made to an already exchanged file;
a `get` that expected to wait observed too late; a waiting `put` created its parent and made the running one conflict; overlayfs cannot rename a lower directory.

One result was legal and still wrong for its user. A `put` of an equal file changes nothing, so an earlier, suspended `put` validated and replaced that file. A commit therefore tells the open transactions that it has passed which files it confirmed.

## Cost

Three alternating runs on loopback, on three cores of a machine with a load of about 30, with ext4:

| Workload | 0.2.1 | Transactions |
|---|---|---|
| `put` of one 10 KB file, median of 20 | 17-20 ms | 30-54 ms |
| `get` of the same | 21-27 ms | 30-38 ms |
| `put` of a new tree of 2,000 small files in 1,000 directories | 0.40-0.52 s | 0.50-0.69 s |
| `put` that replaces all of them | 1.05-1.15 s | 2.3-2.7 s |
| `get` that replaces all of them | 0.8-2.9 s | 3.0-3.7 s |

That `get` makes 22 calls per directory that change names, and reads each displaced file twice. [The speed of transfers](transfer_speed.md) continues from here.

The estimate for this part was 1,000 lines in place of 3,850. It has 4,500, besides 830 for the file system layer. Much of that is what 0.2.1 also did or what is new: read-only
directories, full disks, excludes, case, old markers, reuse of partial data, history and eviction.
