# A publisher's power loss rolled its mirrors back

**Found by** an independent, model-run test, and listed as T12. Also in 0.3.0.

**Symptom.** A build and its symlink were written without `sync`, and fetched. After a power loss the publisher had the previous build, and its mirrors took that for a rollback.

**Cause.** The scan clock was synced before an announcement, but the share was not.

**Fix.** The origin syncs a state before it announces it, and before it sends [an unscanned one](mirror_unscanned_states.md) to a mirror. It calls `fsync` for the directories on the path, and for each entry whose change time follows its last `syncfs` of that mount.
For over 64 entries it calls `syncfs` again, which does not wait for data that is written after its start. A sync runs on a thread of its own, and counts as I/O for 1 min, or the scanner would report a stall after 10 s.

| Alternative, not built | Why not |
|---|---|
| `fsync` of each file | One flush of the disk's cache for each, also for a clean one |
| Announce anyway after a timeout | The bug returns exactly when most data is unsynced |
| Refuse a state whose sync has failed | An error makes a file system read-only, and its builds must stay readable. It is logged |
| Let only the mirror's commit wait | It needs the origin at the end of each update, which peers can otherwise finish |

## The first version

It called `syncfs` for each publication. We judged that by its delay alone. An independent, model-run test rewrote one file of the source every 3 s, on a disk whose sync took longer: each version was obsolete when it was announced, and an `any:` mirror got none in 60 s.
It also lost builds on FUSE, which ignores `syncfs`, and behind a share's `path` that is a symlink on another disk.

## The second version

Another such test found four more cases.

| Case | Outcome |
|---|---|
| 80 files that change every 3 s starved an `any:` mirror again | The limit of 64 entries now grows with the duration of the last `syncfs`, up to 1,024. Beyond that it remains, as T16. The whole fix is to let only the mirror's commit wait, for which no time was left |
| A renamed directory above the share's root was not synced, on XFS and Btrfs | Each directory of the share's `path` now is |
| bindfs ignores the `fsync` of a directory | Open, as T15 |
| 5,000 new files on bindfs take 51 s, against 15 s in 0.3.0 | See below |

## The third version

A further such test found that it also [synced the disk above a share](bug_sync_of_the_disk_above_a_share.md), and that one slow `syncfs` made later builds of up to 1,024 files wait for one serial `fsync` each.
Entries are now synced in batches of 16 on the helper threads of transfers, and a scanner without mirrors stops between two entries. From the symlink to the copy, in single runs on a busy machine:

| Case | 0.3.0 | Serial | Concurrent |
|---|---|---|---|
| 700 files after a slow `syncfs`, on ext4 at 10 MB/s beside a writer that calls `fsync` | 2.2 s | 50 s, and twice over 60 s | 12 s |
| The same with each `fsync` delayed by 30 ms instead | 3.3 s | 26, 31 s | 4.9 s |
| 5,000 files on `bindfs --multithreaded` | 14, 8.8 s | 30, 29 s | 13, 11 s |
| 5,000 files on bindfs with one thread | 6.8, 9.3 s | 19, 21 s | 18, 18 s |

We expected the last case to gain most, but that server answers one call at a time. The first case took 5.2 s with the fixed limit of 64 entries, which starves a mirror sooner.
A higher limit would pass the test of T16, whose `fsync` is not delayed, but would only move its threshold and slow the first case, so T16 stays open.

## Cost

From the moved symlink to the mirror's copy on loopback, with the share on an ext4 image and all else on tmpfs. The median of five builds in each run, alternating on a shared machine:

| The share's disk | Before | Always `syncfs` | Now |
|---|---|---|---|
| Idle | 0.86, 0.85, 0.85 s | 0.86, 0.86 s | 0.91, 0.90 s |
| The build has 20,000 unsynced files | 3.14, 2.57, 2.68 s | 3.22, 3.13 s | 3.53, 4.01 s |
| Another program has just written 1 GiB | 0.70, 0.70, 0.66 s | 1.21, 1.06 s | 0.72, 0.71 s |
| It keeps overwriting that | 0.86, 0.86, 0.85 s | 1.72, 1.62 s | 0.91, 0.91 s |

Each publication walks its source once more. A large one still waits for the dirty data of its disk, which writes about 2 GB/s here. A frozen ext4, XFS or Btrfs share is still announced.
On a network or FUSE file system, each entry that has changed in the last 5 min gets an `fsync`.

**Tests.** `test_power_loss_of_the_publisher_rolls_no_mirror_back`, and the tests of syncs after it in `test_mirror_unrecorded_states.py`.
