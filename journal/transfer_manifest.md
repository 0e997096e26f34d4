# A version is the root of a Merkle manifest

## The problem

In 0.2.1 a version was an XOR of inode stamps. It meant nothing on another machine, so it could be neither a precondition
nor a way to verify data from a peer. The sender also streamed entries, hashes and data in one order and kept a window of
them, so nothing could be requested from anywhere else. [The protocol](../docs/internals/transfer-protocol.md) has the result.

## What a version covers

| Option | Verdict |
|---|---|
| Names, content, modes and times | exFAT rounds times and stores no mode, so a faithful copy would have another version, and `--if-version` would never hold there |
| Content and the executable bit | The same on exFAT and Windows, which report that bit for every file or for none |
| **Names, types, content and symlink targets** | Chosen. A `chmod` alone keeps the version; the transfer still applies it |

Attributes are therefore as trustworthy as the origin that sends them, and cannot come from an untrusted peer. Names are not
normalized: two names that one file system folds are distinct on another, and only the receiver knows which it has.

A file of at most 32 KiB is always one chunk, so its digest is that chunk's and it needs no segment. Directories are hashed in
pages of 1,024 entries, so that a piece of a huge one can be verified alone. Nothing requests pages yet, but a version
format cannot change later. `manifest_test.cc` pins three versions that a separate Python program computed.

Segments at fixed offsets would let all of hashing run in parallel, but an insertion would then spoil the chunks at every later
segment boundary. I kept content-defined boundaries, and did not build the alternative.

## The protocol

The receiver requests segments by digest, and the sender has no state beyond its manifest. Segments follow their entry
unasked: requesting them would save 0.06% of an unchanged tree and cost every transfer a round trip. A first copy of a tree, or of a
file over 64 KiB, still takes one round trip more than in 0.2.1, which pushed data into an empty destination.

The design review had a `put` hash its source and then begin. That leaves the destination unobserved for minutes, so the
transaction begins first and the client hashes afterwards. The rule for late observations was first given only to `put`. A test
that suspends a `get` showed that it needs the rule more, because it retains nothing.

A source is now checked for changes before its data is sent, and not afterwards. A later change fails the transfer only if it hits a needed chunk.

## Time and traffic

Loopback, ext4, both daemons and the command on three cores of a machine with a load of 20 to 35. Seconds, three alternating runs:

| Transfer | 1 GB file, 0.2.1 | Now | 40,000 files of 2 KB, 0.2.1 | Now |
|---|---|---|---|---|
| First `put` | 4.7-5.6 | 4.2-5.1 | 4.2-4.3 | 5.9-7.0 |
| `get` after the `put` | 6.3-7.2 | 3.9-5.0 | 3.9-4.2 | 5.7-6.0 |
| A second `get` | 3.2-3.8 | 3.3-4.8 | 3.8-4.4 | 4.9-6.2 |
| `get` of a source that the cache lacks | 3.8-4.2 | 3.7-5.7 | 3.3-4.7 | 4.3-4.8 |
| `get` of an unchanged copy | 3.2-3.4 | 2.8-3.2 | 6.0-11.7 | 2.5-3.2 |

- A share caches the hashes that it received. That is the gain of "`get` after the `put`".
- SHA-256 runs on helper threads. Chunk boundaries depend on each other, so reading and cutting one file stay serial.
- The first version hashed the destination one file at a time, and again for each file that the commit displaces. Files under 16 KiB
  are not cached, so each cost two reads from the disk. With batches on helper threads and a table of the command's digests,
  an unchanged tree of 40,000 files went from 7.1 s to 2.5-3.2 s.
- **A first copy of small files is slower than in 0.2.1.** Hashing, staging and the commit used to overlap and are now consecutive.
  One run took 0.6 s for the scan, 0.3 s for the manifest, 3.1 s for staging and 2.0 s for the commit. Staging then opened
  each file twice, which it no longer does.

Traffic to the home for a build of 400 MB (`bench.transfers transfer/home --bulk-mb 400`, one run, MB):

| Workload | 0.2.1 | Now |
|---|---|---|
| `replaced` | 19.3 | 18.9 |
| `overwritten` | 27.2 | 27.3 |
| `inserted` | 23.9 | 23.3 |
| `renamed` | 2.4 | 1.3 |
| `huge_file_inserted` | 25.1 | 24.5 |

The destination is compared before the first request, so an update no longer overlaps that with the network. With 2 GB, at a
load of 35 to 70, `touched` took 8.5-12.8 s and `replaced` 13.8-18.3 s, so the comparison is more than half of that update.

A profile of the server during a `put` of the 40,000 files has no single cause: creating the staged files takes 23%, moving them into
their tree 27%, `statx` 11% and SQLite 11%. Only overlapping the phases would recover the rest.

With a million files in 1,000 directories, 95% of them empty, the sending daemon peaked at 24 MB. `get` peaked at 102 MB for a
first copy and at 19 MB for an unchanged one.

## A cached hash of a received file

The rename of a commit sets the change time, so the stamp under which a hash is cached is read afterwards. The file must still
have the staged inode, size and modification time. A program that edits it in place and restores that time, between the commit's
validation and its end, would leave a wrong hash. Receivers that need the edited chunks then fail their verification.

## A share whose disk is not mounted

`get --delete` took the empty mount point for the share and deleted the whole copy.

| Option | Verdict |
|---|---|
| A marker file in the share | A read-only share cannot get one, and demanding it breaks every existing configuration |
| Refuse an empty share | A mount point need not be empty, and a new share is |
| Remember the device or the inode | Both change when a disk is replaced or plugged in again, which must keep working |
| **Remember the mount points** | Chosen: a request fails if its path is at, above or below one that is no longer mounted. The record is in `state_dir`, so it holds across a restart |

A bind mount of a directory onto itself does not count as a mount, because systemd makes one for `ReadWritePaths` whether or not the disk is there.

No rule covers a daemon that has never seen the disk mounted, or has lost its state. Its inputs are then identical to those of a
share that is an ordinary empty directory, which must work. A container that is given the host's empty mount point is not covered either.

The first version remembered only the mount that holds the share's root, and the independent check repeated the loss with a disk
mounted inside the share. A mount point whose directory has been removed is forgotten, since that is how one retires it.
