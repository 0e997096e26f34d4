# A transfer is one version of a tree

## Problem

An independent check of 0.1.0 made `get` exit 0 with stale files, torn files and a mixture of two builds,
and made a retried `put` overwrite a later one. Nothing identified what was being transferred. A build
with new times also moved whole: 2,121 MB, where rsync moved 113 MB.

## Decisions

The rejected options in this table were reasoned about, not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a retry pins | A digest of the metadata, from a walk before any data | A digest of the content: 40 GB would be hashed before the first byte |
| Writes through `mmap` | Prove that the next write sets the change time, by a lease or by writeback; otherwise hash twice | Leases alone: the daemon rarely owns a share's files. Always hashing twice: an office reads 80 GB for each home |
| At most one `put` | Its ID in the destination's staging directory. The receipt is only a cache | A log of IDs in the state directory: an old or empty one would apply the upload again |
| A small `put` | Two round trips, so that an unanswered attempt has had no effect | One, as in 0.1.0: any lost first reply would have to fail the command |
| Publishing | A new tree as it arrives, an existing one at the end | Always as it arrives: a failed update destroys a good build. Always at the end: all renames follow the last byte |
| Checking the disk | SHA-256 on arrival, XXH3 when reading back | SHA-256 when reading back: about 1 s per GB after the last byte |
| Resuming | The partial file is one more source of chunks | Checkpoints: a second mechanism, and one bad byte restarts the file |
| Renames | Hash old files of similar size on demand | Indexing the whole destination first: no data flows meanwhile |
| A million files | Temporary SQLite tables, and directory order | Sorting: one large directory needs unbounded memory |

## What each step gained

All from `bench.transfers`, at a load average of 15-55 on 32 cores. `docs/transfer.md` has the main results.

Megabytes from the office for a 200 MB build, one run each:

| Workload | 64 KiB chunks | With signatures | rsync |
|---|---|---|---|
| `replaced` | 12.9 | 12.9 | 13.5 |
| `inserted` | 53.7 | 11.6 | 11.8 |
| `overwritten` | 125.4 | 13.2 | 13.1 |

The sender first listed segments only while no answer was waiting. `inserted` at 2 GB then took 11.1, 13.0
and 12.8 s, against rsync's 12.3 s. The slow runs were those with a warm hash cache, which suggests that
segments arrived in bursts and the link idled while the receiver hashed. Keeping the window full, which is
less code, gave 10.0, 10.8 and 10.9 s. On two cores at 1 Gbit/s, `replaced` took 3.2-4.1 s before that
change (rsync 3.8-5.2 s) and 4.1-4.8 s after it (rsync 4.4-5.1 s); noise and a real cost were not separated.

| Other updates | `get` | rsync |
|---|---|---|
| `huge_file_inserted`, 1 GB, before the window change | 62 MB, 6.3-6.5 s | 87 MB, 8.4-8.6 s |
| `tiny_files_replaced`, 100,000 files, before it | 20 MB, 5.8-5.9 s | 22 MB, 15.9-18.3 s |
| `replaced`, 1 GB on `long_haul` | 51 MB, 5.1-5.5 s | Stopped after 300 s |

## Costs

- On loopback, one run each, a first `get` of 1 GB takes 5.1-6.2 s instead of 4.1-4.6 s.
- A rerun without changes took 0.02 s per GB. It now takes 1.3-1.7 s once, and 0.03-0.2 s when cached.
- A rerun of 100,000 tiny files takes 5 s instead of 0.45 s, because both sides read them. The profile is
  flat, with 60% in the kernel.
- A first copy of 2 KB files reaches 90% of a plain stream. Names and hashes account for 4 of the 10 points.

## Checks

Ten faults were planted, one at a time, and process tests failed for each: trusting every stamp, ignoring
the change time, and disabling the comparison of walks, the read-back checksum, ownership, the incomplete
mark, the final verification, case folding, per-file syncs or the retry's version check. Discarding staged
data after a failed sync has no test. XFS, Btrfs and F2FS were not tried.

## Mistakes

- `fsync` of each file and directory was expected to suffice on bindfs. It ignores the sync of a directory,
  so the last step rewrites one file's time and syncs that file, which commits the journal below.
- That at first had no effect either: bindfs dropped every `futimens` that omitted the access time.
- Some `mmap` tests passed on 0.1.0, probably because other programs' syncs cleaned the mapped pages. With
  a file system of their own, all 12 fail on it.
- Paths were first logged with fmt's debug format, which can abort on invalid UTF-8. The linter caught it.
