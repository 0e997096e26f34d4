# What a mirror takes from an origin that has lost its past

## Problem

[The order of builds](mirror_order.md) compared scan times, and then had to find out when a later one was no later state. Four rounds added a sign for that: a new storage ID, a missing history,
an ancestor in the same history, and the time of the last backup. Each sign was missing in some restore, or present in a harmless move. Three known issues and two leads remained.
Two questions had been mixed: whether the origin has lost the copy's state, and what somebody has published since.

## Rule

**An offer replaces a copy if it follows it. If neither follows the other, each entry that would change must have been written after the copy's state.**

Each process of an origin is an epoch with a random ID, and stores how far its scan times have got before it announces one. An offer lists the ends of the earlier epochs: a version vector.
Whatever brings an old disk back also brings back a list that lacks the later scan times, so nothing has to detect the restore. A move loses no entry of the list, and a second restore does not bring one back.

An office that has accepted the origin's new state adds its own lost scan time to the vector that it passes on. So it vouches for every home that was not ahead of it, and those need no evidence of their own.

That removed the backup time, the three conditions on new storage, the restored paths whose scan time stood still, and the synced write of a history at each renewal.

## Options

Only the last of each table was built. The others failed on paper.

| Finding the loss | Why not |
|---|---|
| Keep every backup time | A snapshot has none |
| The gaps between a process's last scan time and the next start | A machine that boots with a slow clock has no gap |
| **Epochs with random IDs** | Chosen |

| Evidence that an entry was published | Why not |
|---|---|
| Any change in the source, as before | An upload beside `latest` publishes the restored `latest` |
| Refuse whatever makes an entry older | Refuses a `put` of an older build, and takes a build that a lost rollback had withdrawn |
| The `ctime` or birth time, in the manifest | `chown -R` sets the first, and a rename misses the second. An office's copy has neither of the origin's |
| A stored time for each entry, on request | Members choose the paths, so the tables have no bound, and an office would have to relay the request |
| **The modification time, or a bounded list of the paths that the scanner has seen written** | Chosen. An office keeps the first and forwards the second |

We first assumed that a copy does not keep the times of symlinks, and listed them too. It does, unless only the time has changed, and the list covers that.

The first version took a new `ctime` for a write, although the table above rejects that, and reported too many changes as their directory. [An independent test](bug_first_version_of_epochs.md) broke both.

## An office without `delete`

Such an office never verified the storage ID of a restored origin, so its mirrors refused every deletion. But the origin cannot remove a file from that copy. The copy now has an ID of its own, which is new
whenever it may have lost files for another reason: it was unfilled, its mirror had `delete`, or its office was restored. A mirror whose files that copy has all had follows its deletions. The origin's guard is unchanged.

## What no mirror can know

Each case has two histories that leave the same bytes, times and records at every node, and that require opposite decisions.

- **Independent origins.** London has had only X. Paris gets Y later, by `cp`. In one history Y was built after X, in the other before, on a machine outside the mesh. A rule that takes Y goes back in the second.
  One that refuses Y never fails over in the first, which 0.3.0 promises. The mirror takes Y, unless any office that it has surveyed has had both and so breaks the tie.
- **A move of the origin.** London had 1 and 2 and has given up the share. Paris has 1, published later. That is a rollback after a move, or a late upload before a removal. Nobody will ever offer 2 again, and a new mirror gets 1,
  so the mirror takes it, unless it has seen London with the share after that publication, which rules the first history out. It needs London's own record without the share, or the offices' denial of that member. An origin that is only down or unknown keeps its copy in place.
- **A restore without times, or without `state_dir`,** leaves the disk as an owner's `cp -r` of the old build does. A history with the same identity tells them apart, and sets the reset time.
  Without any history, a build that the copy has replaced is refused until it is published once more. One that the mirror never had is taken.

## Limits that could be narrowed

- A process that is resumed from a snapshot of its memory begins an epoch only when its wall clock steps forward against its uptime. If both clocks advance together, only the old rule of ancestors remains. No real snapshot of memory was tested.
- After 64 restarts of the origin, a mirror that is still refusing takes any later change. One that was off for that long is not stuck.
- A deletion has no time. After a loss it needs a new symlink or tree at the source's path, or `allow_empty_source`. So do over 64 replaced files with old times beside unchanged ones, and a rename or `chmod` before the first scan.

## Cost

A publication grows by 16 bytes for each restart of its origin, up to 1 KiB, and by its changes: one for a moved symlink, at most 64. A scanner keeps 8 bytes for each entry, and each update writes a synced table of its entries.
After a loss, each new offer that leaves the root in place costs one manifest. Touching one file no longer confirms the other files of a restored build. None of this was timed.

## Campaign

`RestoreCampaign` in `test_mirror_campaign.py` adds snapshots, renewed backups and moves of the publisher, and uploads beside `latest`. On seeds 500 to 507, a mirror went back in 3 runs of f494bddf and in none with epochs.
The earlier campaign passed the same seeds. Of the first 24 tests in `test_mirror_lost_states.py`, 18 fail on f494bddf, some of them only for the text of the refusal. The others guard what it already did.
