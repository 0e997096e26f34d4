# The speed of transfers from one source

[File transfer](../docs/internals/transfer-performance.md) has the current figures. This page says where the time went, and what was tried.
Unless a line says otherwise, times come from `tools/bench/local_transfers.py` on eight cores of a quiet machine. Its disk has ext4 without a journal.

## The problem

A stress test of 0.2.1 found an unchanged tree of 40,000 files slower than a download (17.5 s), a cold source at 61 MB/s on a gigabit link, and an
office that needed a thread and a scan for each reader: 200 readers took up to 1.4 GB, and 52 CPU s even if nothing had changed.
`rsync -z` was 2.6 times as fast on a compressible tree. Transactions then made a first copy, a lone file and an update of many directories slower than 0.2.1.

## The roofline

| Work | Limit |
|---|---|
| 1 GB at 1 Gbit/s | 8.8 s in large files and 9.2 s in 40,000 small ones, which is what rsync takes without encryption |
| Reading and hashing those 40,000 files from the disk | 6.1 s on one thread, 1.0 s on 16 |
| Creating and writing a small file | About 30 µs, and 20 µs more for a rename |

## Compression

rsync keeps one zstd stream at level 3. A stream needs megabytes for each reader, and peers could not pass its frames on.
Independent blocks lose some context, which a higher level wins back. `zstd -b` on 200 MB of libraries and headers:

| Blocks | Level | Ratio | MB/s |
|---|---|---|---|
| One stream | 3 | 4.39 | 322 |
| 1 MiB | 1 | 3.69 | 430 |
| | 3 | 4.17 | 295 |
| | 5 | 4.43 | 143 |
| | 6 | 4.59 | 103 |
| | 8 | 4.66 | 61 |
| | 12 | 4.70 | 54 |

A block is a batch of messages, not a chunk, so small files, deltas and the manifest share context. The level follows the share of one core that the whole
process spends on compression. A level for each stream that follows its own waiting time was rejected without being built: 200 readers behind one full link
all wait, so all would choose the highest level. Compressed blocks are not cached, because their boundaries depend on what each reader needs.

## Many readers

| Question | Chosen | Rejected |
|---|---|---|
| Which scan a reader may use | One that starts after its arrival, or an older one that a later walk confirms | The running one: it could miss a `put` that was confirmed before the `get` began |
| Threads | A state machine for each reader, on a pool for each device | One pool: a stalled disk would stop every share. Waiting for a scan on the reader's own thread: 6,000 readers of a cold build arrive together |

With 200 readers of a 30 MB tree and no peers, the office peaked at 221 MB and 23 threads, and had 53-85 MB afterwards. It took 12.6 CPU s/GB, of which 8.8 in the event loop,
but its two cores were shared with a load of 60, so the aim of 3.2 is neither met nor fairly measured.
With 60 readers of 2,000 files on a loaded machine, unchanged gets took 17 ms of the office's CPU each, against 260 ms in the stress test of 0.2.1.
A profile of full gets gave the transfer code about 1.2 CPU s/GB, mostly copies and wake-ups, and the transport about 6.

## Small files and commits

The profile of a first copy of 40,000 files was flat: renames 18%, SQLite 17%, creating files 17%, `statx` 14%. These changes were measured only in two groups:

| Step | First copy | Unchanged | Every file replaced | The same in 5,000 directories |
|---|---|---|---|---|
| 0.2.1, three runs | 6.3-7.9 s | 6.6-8.5 s | 16.5-18.8 s | 4.8-5.1 s |
| Less work, one run | 5.2 s | 1.8 s | 16.5 s | 9.5 s |
| Stages on 16 threads, three runs | 4.9-5.4 s | 1.5-1.6 s | 9.8-10.1 s | 5.3-5.7 s |

*Less work* is: an unchanged tree is walked three times instead of four, and a known stamp is not inspected again; a replaced file takes two renames instead of four in a `get`;
the index of old chunks is built only when one is needed; a sync starts after each 64 MiB; and files under 64 KiB, or under 2 MiB at the destination, bypass the hash cache, whose
sync and row cost more than their hash.

The second step came from a surprise. An update of 5,000 directories took 19 s, but only 7 CPU s. Without a journal, ext4 with `discard` waits for the disk at each freed block, and a commit frees
five for each such directory. A file server has the same latency, so threads help there too. Renames gain nothing from threads, because the kernel serializes those between directories.

A lone file went from 26 syncs to 20, and from 28-31 ms to 24-31 ms; 0.2.1 takes 16-18 ms. The rest orders the record, the stage and the rename, which at-most-once and retention need.

## Not done

| Idea | Estimated gain | Why not |
|---|---|---|
| Send data during the first scan | The scan's time: about 1 s for each GB of small files, and 0.5 s for large ones | The version is known only at the scan's end. Until then a receiver cannot tell what peers, old files or duplicates would supply, so it needs a second, speculative way to stage files |
| Stage the files of a new directory under their names | One rename for each file, 0.9 s for 40,000 | Names that a file system folds would collide while they are staged, and partial data would have two layouts |
| Fewer inodes for each stage | A third of a commit over many directories | The fence needs a directory inside the lock, and recovery needs the list of names |
| `fallocate` for staged files | Fewer extents | Tried against a journal abort on a full thin volume, and had no effect there |

## Size

The aim was a third less than the 10,499 lines of 0.2.1. It was not reached. Removing the second staging rule, the table of file nodes and the separate path for large files saved about
as much as the placeholder added. Compression, duplicates and the shared scan added 700 lines. What remains is mostly promises that each have a test: retention, full disks, folded names, read-only directories,
old markers. A third less would mean withdrawing some of them.
