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
| Stage the files of a new directory under their names | One rename for each file, 0.9 s for 40,000 | Names that a file system folds would collide while they are staged, and partial data would have two layouts |
| Fewer inodes for each stage | A third of a commit over many directories | The fence needs a directory inside the lock, and recovery needs the list of names |
| `fallocate` for staged files | Fewer extents | Tried against a journal abort on a full thin volume, and had no effect there |

## Sending during the first scan

A cold tree of 40,000 files took 12.2 s on a link that rsync fills in 9.2 s. The link was idle for the scan, for the manifest and its plan, and for the commit.

| Option | Why not, or result |
|---|---|
| Stream the manifest, and let the receiver request as entries arrive | Both ends must interleave the manifest with chunks, the shared snapshot grows while it is read, and the choice between origin and peers needs the version |
| Push hashed chunks into a spool that is one more `ChunkSource` | Writes the data twice, so it needs a cap, which a 40 GB build exceeds at once |
| **Push raw files, which the receiver stages as partial data** | Independent of the scanner, and verified by the code that resumes a transfer. 150 lines |

Partial data used to be evicted and read from the disk, in case an earlier process had missed a write error. That would have cost more than the gain, and is needless for files that
this transaction wrote: its directory's handle is older, so the commit's `syncfs()` reports their errors. Skipping the first 64 MiB replaces a timer: a small tree never sends early data,
however slow the machine, and the requests for those files keep the link busy while the rest is verified.

The receiver also hashes old files while the manifest arrives, and sends its requests in batches. Three alternating runs on eight quiet cores, beside another benchmark on the other 24:

| 1 GB in 40,000 files at 1 Gbit/s | Before | After | rsync |
|---|---|---|---|
| Cold source, which only early data should change | 12.2-12.5 s | 11.0-11.1 s | 9.2-9.3 s |
| Unchanged, which only the earlier hashing and SQLite's statistics should change | 1.9-2.4 s | 1.7-2.0 s | |

The changes were not timed one by one, and the second row's ranges overlap. By the profile, the remaining 1.8 s are the commit (40,000 renames, a check of each staged file and three syncs) and the manifest with its plan.

## The office's CPU

`bench.many_readers` has 200 gets of 2,000 files (60 MB) from an office on three cores, without peers. On a quiet machine that takes 6.9-7.8 CPU s/GB, of which 3.7-4.2 are in the saturated event loop, and no lookup of 27,000 failed.
The earlier 12.6 s/GB and its failed lookups came from a machine with a load of 60.

A profile with the office on one core, where the total was 8.6 s/GB:

| Part | Share | Could go |
|---|---|---|
| The transport: `sendmmsg()` 14%, encryption 6%, copies 6%, and a flat rest of pacing, acknowledgements and the lookups | 61% | Only with longer trains |
| The local socket: its calls, three copies, and wake-ups | About 22% | With streams that bypass it inside the daemon |
| Reading, SQLite, the sample for compression, one copy | About 17% | A quarter |

Reading a byte from the page cache, encrypting it and passing it to UDP cost about a quarter of this, which is the roofline. Even with no local socket and no transfer code, the transport alone would exceed the aim of 3.2 s/GB.

All gets share one local connection, from which a turn of the loop took one socket buffer of 208 KB, however many streams were waiting. A larger buffer, read up to 2 MB in each turn,
gave 7.6 and 8.1 s/GB against 9.3 and 9.0, alternately with 24 gets on one core of a busy machine. Returning credit in halves of the window would halve the wake-ups; it was not measured.

## A lone file

A `put` of 10 KB that replaces a file still takes 26-35 ms. Of its 27 syncs, eight write data (`record` three times, `observed` twice, the file, `names` and `expected`), and it frees seven blocks, for each of which
ext4 without a journal waits for a discard. Appending to `record` and `observed` would save an estimated 3 ms. It was rejected: the simulation lets a power loss destroy any file with an unsynced write,
and an append is safe only under a weaker model. The directory syncs that could go cost 0.1-0.2 ms each.

## Trees that nobody tuned to

The rows for compression and `--reuse` were repeated with trees from the machine and the project's own builds, cold, beside `rsync -z --link-dest`. The quiet runs are three; the others one, at a load of 90-120.

| Tree | Link, Mbit/s | `get` | rsync |
|---|---|---|---|
| A JVM's libraries, 95 MB, quiet | 200 | 1.6-1.8 s | 1.3-1.4 s |
| The same | 20 | 14.6 s, 25.1 MB | 11.6 s; 27.0 MB in one zstd stream |
| Rust's standard library, 186 MB | 50 | 11.5 and 12.8 s, 53.4 MB | 8.9 and 9.1 s; 49.8 MB in one stream |
| Python's library, 307 MB | 50 | 16.3 s | 18.8 s |
| Perl's library, 21 MB | 20 | 2.8 s | 5.2 s |
| Objects and libraries beside those of an earlier commit, quiet | 200 | 0.56-0.61 s | 0.54-0.63 s |
| Five programs beside earlier builds, 27 MB | 20 | 6.2 and 7.7 s, 10.0 MB | 4.3 s, 9.6 MB of payload |
| Python 3.9's tests beside those of 3.8 | 20 | 6.7 s | 6.1 s |
| Two whole build directories | 50 | 22.1 s | 13.2 s |
| Control: 20 MB of random bytes | 20 | 10.1 s | 8.6 s |

So "faster than rsync" holds for trees with many small or repeated files, and not for large binaries. The bytes on the link are within 7%. On the busy machine the control loses 17% too, because daemons wait for a core and
the kernel's TCP does not. That does not explain all of the gap, and the quiet run loses 0.3 s as well, probably to the scan, the start and the commit.

## A crowd at the origin

In a release to 6,000 daemons, the origin answered about 300 readers a second. Four causes were in the share server. `bench.reader_crowd` isolates them: 3,000 readers of 2,000 files, on a busy machine.

| Cause | Change |
|---|---|
| Each reader waited alone for a turn of the event loop, on the one thread that scans | A batch posts all its readers, and then waits once |
| Each request scanned all workers three times, and started a thread | Counters, and a pool |
| The walk that confirms a snapshot ran without a pause while readers arrived | A pause of four times the walk |
| Each request read the mount table up to four times | Simultaneous gets share one check, which starts after they came. A cache that `poll()` invalidates would miss a renamed mount point |

| Code | CPU outside the loop, per reader | Median wait at 1,000/s on two cores | At 3,000/s on one core | Peak memory at 1,000/s |
|---|---|---|---|---|
| Before | 1.39-1.44 ms | 20-21 ms | 1.9 and 2.2 s | 123 MB |
| The first three changes, one run under `perf` | 0.78 ms | | | 60 MB |
| All | 0.46-0.47 ms | 34-40 ms | 0.39 and 0.53 s | 46 MB |

The pauses cost an office that keeps up about 15 ms. An independent reading found two faults in the first version: a get waited for ever behind one in a stalled mount, and a reload deadlocked at the thread limit.

## Updates

The receiver hashed its files only once the manifest named them, so an update waited for both scans in turn. It now hashes its whole destination until the header arrives. That can read extra files, and its end can wait for one part of 256 MiB.

| Busy | Before | After |
|---|---|---|
| 40,000 unchanged files, not alternating | 3.7-4.9 s | 3.2-3.9 s |
| `touched`, 500 MB | 2.6-3.2 s | 2.5-3.0 s |
| `overwritten`, 500 MB | 4.8-5.3 s | 4.5-6.3 s |

Only the first row suggests a gain, and the ranges overlap. Both ends shared four cores and one disk, where an overlap has little to win; two machines were not measured. No data flows during the scan, because the sender cannot know which the receiver lacks.

From eight readers on, an update used peers, which send whole chunks. With an origin's uplink U, N readers with uplinks u, and deltas that are r times smaller than chunks, peers win if N u > (r - 1) U. The constant 8 is that rule for r = 2.
Each reader now measures r on its first MiB, so the origin sends at most about seven copies as deltas. With 8 readers and 10 changed bytes in each 20 KB, an update takes under a quarter of the file instead of all of it.
Beyond 64 readers nobody measures, because the samples would delay the swarm's first copy. Deltas between peers would need pieces of their own for each old version.

## What stands in the way

| Target | Measurement | Obstacle |
|---|---|---|
| 3.2 CPU s/GB for many gets | Of 7.4 s/GB, the event loop took 68%: 26% in the program, 25% in the kernel, 10% in the C library, which is mostly copies, and 5% for encryption. The other threads took 19% in the kernel, 5% in the C library, and 2% each for SQLite and for the sample of compression | The loop alone needs 3.7-5.4 s/GB. Holding back write credit until a backlogged stream needs data cut the other threads' context switches from 7.0% to 4.4% of a profile. The totals do not resolve that: 5.3-7.8 s/GB against 5.2-8.7 |
| The link's rate for 40,000 cold files | CPU seconds of the receiving thread while the link is idle: manifest 0.17, plan 0.15, checking the staged files 0.28, renames 0.90, the rest of the commit 0.05, offering the files to peers 0.23. That was one busy run, whose sum matches the quiet gap of 1.8 s | The kernel serializes renames between directories. Avoiding them needs a second layout of partial data, in the code that recovers from crashes. Not built |
| 17 ms for a lone `put` | In a trace on a busy disk, syncs took about 100 ms of the office's time, and renames and deletions that free a block 15 ms | Saving `observed` once instead of twice, and not syncing the committed file again, would remove 4 of 27 syncs. Replying before the cleanup would let the next command miss the commit in `history`. Not built |

On a host with about 9% steal, the 40 gets once took 63 s and once 67 s, before and after these changes, with the office's core 30% busy; 0.2.1 took 39 s. The throttle on bulk data is the suspect, which was not confirmed.

## Size

The aim was a third less than the 10,499 lines of 0.2.1. It was not reached: the directory has about 14,000 without tests, and `FileSystem` with its Linux side 1,100 more.

| Part | Lines |
|---|---|
| Transactions: locks, plan, commit, recovery, staging, history | 4,500 |
| Manifest, hashing and their cache | 1,750 |
| Protocol, chunk sources and deltas | 2,650 |
| Commands, server, share roots, paths and excludes | 2,400 |
| **What 0.2.1 also did** | **11,300** |
| Compression, duplicates, `--reuse`, `any:`, rate limits, `transfers`, shared and parallel scans, early data | 1,650 |
| Peers | 1,050 |

One codec for all structs, one resolver of share paths, one test for containment and two layers less in the receiver removed about as much as portability and early data added.
A search for unused functions and for repeated lines found nothing to delete, and the admission of crowds added about 250 lines.
These merges were considered and save nothing, or lose a property:

| Merge | Why not |
|---|---|
| Maps instead of temporary SQLite tables | A peer's manifest could exhaust the office's memory |
| Early data instead of the pushed lone file | An unchanged file would be staged and synced |
| `observed` as `expected` | A retry updates the first, and must keep the second |
| One recursion for all tree operations | Each needs its own treatment of errors, and the callback is as long as the loop |

What remains is promises that each have a test: retention, full disks, folded names, read-only directories, old markers, waiting for a turn. A third less would mean withdrawing several.
