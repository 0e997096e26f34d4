# What may delete retained data

**Problem.** Thirteen reports against 0.3.0 showed retained data that was deleted early, never deleted, or returned wrongly. A record depended on five things that it did not own:
the wall clock, whichever share swept it, free space, inode numbers and times, and today's symlinks.

**Rule.** Only its own share's `retention_days`, in time that has provably passed, deletes what a record retains.

## Time

The first four options were rejected by argument, and not built.

| Option | Why not |
|---|---|
| Ignore times in the future | It cures a slow clock, but a fast one looks exactly like real time |
| Wait some hours after a start or a step | A clock can stay wrong for longer, and the constant would be a guess |
| Ask the other offices | A home or a sole office has a share too, and all can follow one bad time server |
| One counter of uptime for each history | Records move between histories, and a restore mixes old records with a new counter |
| **An age for each record, in uptime** | Chosen |

The record holds the boot and the uptime of its last write, so a commit writes no further file. Across boots the age needs a checkpoint. That is a file's name, because a rename is
atomic, needs no sync and no block, and survives `tar`. Losing one only delays the expiry. Each boot has its own, up to four: with a single one, two machines on one file server would reset each other for ever.
The uptime before a boot's first sweep is not credited, because the disk may have come from another machine a moment ago.

A sweep every 6 hours would credit nothing to a machine that is up for 5 hours at a time. The interval now doubles from 10 minutes.

No daemon watches the partial data of a `get`, so after a reboot that at first [went by the wall clock](bug_fast_clock_deleted_partial_download.md).

## The share

A record names its share, and also stores the period at the time. The name alone was not enough: commenting out an inner share with 90 days would hand its data to an outer one with 0.
The period alone was not enough either, because lowering `retention_days` must free space. Refusing nested shares would have broken configurations that work.

## A full disk

The earlier decision, to evict the oldest commit, is withdrawn. It let an unrelated upload destroy the only copy of a confirmed file, and could not know which disk or quota was full.
Without eviction, a commit could run out of space after its renames, while it creates the directories of `old/`. It now checks for those blocks first. If `statfs` reports too few, it writes a probe file,
since that figure omits reserved blocks. Another writer can still take the space in between. The result is then `outcome_unknown`, and the old entries wait in their stage.

## Measurements

`RetentionTest.RandomEventsDeleteOnlyWhatHasExpired` draws 40 events for each seed: a `put`, a sweep, passing time and the faults below. The table has 300 seeds on the code of 0.3.0, with one fault at a time.

| Fault | Seeds that fail in 0.3.0 | How |
|---|---|---|
| None; or reboots | 0 | |
| Clock steps of up to 30 days | 291 | 285 lost a version, and 6 kept one too long |
| A copy of the disk | 293 | A sweep refused to delete expired data |
| A full disk | 222 | A lost version |
| A second share with no retention | 292 | A lost version |

With all faults together, none of 20,000 seeds fails now. The campaign on real daemons found no violation in 16 rounds of a fresh seed, with 621 `put` commands and two full disks. With the excuse for full disks removed from `EveryCallTest`, 5 of its 13 scenarios on a native file system fail in 0.3.0, and none now.

Three alternating runs on tmpfs, on four cores of a busy machine, in ms. The new build also has this release's other changes to transfers, so the differences are upper bounds.

| Command | 0.3.0 | Now |
|---|---|---|
| `put` of one small file, median of 200 | 17, 9, 9 | 18, 12, 12 |
| `put` that replaces 3,000 files in 1,000 directories | 733, 395, 411 | 675, 524, 530 |
| `history` of one file, with 211 commits in the share | 13, 12, 9 | 19, 15, 14 |
| `history` of the share, which retains 10,000 directories | 32, 22, 19 | 98, 71, 75 |

The last row is the search of displaced trees. A [field of the record](bug_history_walked_retained_trees.md) now avoids it, but not for the records of 0.3.0.

`test_share_campaign.py` applies these faults to real daemons, and adds deleted sources and unmounted disks. Release 0.3.0 lost files in all 4 seeds that were tried, and this release in none of 12 (500 to 511).
