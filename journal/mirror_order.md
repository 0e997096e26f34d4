# The order of a mirror's builds

## Problem

Release 0.3.0 trusted every change at the followed office, and ordered two offices' builds by file times ([mirrors.md](mirrors.md)). Eight reports
showed a mirror that [went back](bug_mirror_returned_to_older_build.md), or refused a rollback. Each office computed its own time for a version, from its files
or from its scan, so two times of one build could be on either side of another build.

## Options

Only the last was built. The others failed on paper, against the reports' cases.

| Rule | Fails for |
|---|---|
| Take a version only if its list of ancestors has the copy's | An origin that was restored or lost its state, or an office that skipped a build, never descends from the copy, so it is refused for ever. `1, 2` and `1, 2, 1` each contain the other's version |
| A counter at the origin | A restored origin reuses numbers. A whole share and a path in it have different counters |
| The membership log | A publication would need a quorum, and a moved symlink is no request |
| Keep the record inside the copy, so that both are restored together | Needs extended attributes or a visible file, and a lone file has no inside |
| **The origin's scan time within one origin, ancestors between origins** | The limits below |

A scan time says that the origin had this state at that instant by its own clock. It is stored, and increases even if the clock does not. It acts as a counter only because [one clock serves the whole share](#one-clock-for-each-share).
It also holds for each part of the state, which orders `latest` in a mirror of a whole share against `latest` at the origin. No file time and no second clock enters it.

Between origins, both histories are reduced to the two versions, and the one that alternates more often is later. That tells `1, 2, 1` (a rollback) from `2, 1` (a late upload).
An office has a history only while somebody watches, which is why 0.3.0 rejected ancestors. A permanent stream to each office would multiply the idle streams by the number of offices, so a mirror
subscribes at the others at least every 5 minutes, and their scanners stay for 15. For 6,000 homes and 8 offices, that is at most 280 short streams per second (arithmetic).

If neither history has the other's version, refusing would leave a mirror stuck for as long as its origin is down. It takes the version if both its files and its publication are later.
0.3.0 required only the latter. A promoted release candidate with older files now waits in that case.

A mirror does not leave an office merely because another has a newer build: each build would move all homes to the origin while their office is still fetching it. It leaves if that office's own mirror is failing.

## One clock for each share

At first, each path and list of patterns had its own scan times, and an unchanged state kept its first one. We took them for one counter, which was wrong: [four cases](bug_mirror_origin_lagged_behind_itself.md) compared two of them.
Now `ScanClock` issues all scan times of a share, and an unchanged path takes the share's latest at its next walk. An origin thus lags behind itself for at most one walk, unless it has been restored.

| Option | Verdict, on paper except for the last |
|---|---|
| Compare only the scan times of one history | Loses the order between `latest` at the origin and in a mirror of the whole share |
| Give every scan the wall clock's time | Renewals would outrank each other for ever, and a restored disk image, which nothing detects, would roll every mirror back at its first scan |
| One clock for the node | Only times of one share are ever compared, so it would renew more paths for nothing |
| **One clock for each share; only a change reads the wall clock** | Built |

The clock's file is written at the daemon's start, so every backup has it, and its copy shows the restore to all paths, with or without a history. The time of that restore is stored.
A path stays restored until it changes, so a publication at one path renews no other. The rule for independent origins needs the time at which a state was first found, which is now a field of its own.

It costs the origin a second synced file for each publication. A publication, or the start of a scanner, also sends one message to each mirror of the share's other paths, which then writes its record. Neither was timed.
After a restore from a disk image, a change in any watched path of the share now renews the others. Before, that affected only the readers of an office that mirrors the whole share.

## Campaign

`test_mirror_campaign.py` runs 40 random steps on three offices and three homes: builds, rollbacks, restores of any node, kills, reloads, lag and failovers. Each home's builds must be a subsequence of the
publications so far, and all must converge.

| Program | Seeds with a mirror that went back |
|---|---|
| 0.3.0 | 5 of 8 |
| The first version of these rules, which passed every report's script | 7 of 16 |
| Final | 0 of 48 |

The failures that were traced had two causes. A backup of the origin had a state that was not yet scanned, which then got a new scan time; the first scan after a restore now uses the files' time.
And a home with a restored record took the only office that did not deny it for all offices; a denial no longer counts as agreement. The final campaign also creates its builds in advance, which avoids the second limit below.

The campaign could not reach the four cases above: all homes had one list of patterns, and a last build released every stuck mirror. It now changes `exclude`, and converges without a new build unless the origin is restored.
That failed in none of 8 seeds before the scan clock, even with files that the patterns match, because a refused home moved to another office. With a last phase in which only the origin serves,
7 of 8 seeds had a stuck mirror before the scan clock, and none of 24 with it. The campaign still sets no clock wrong and uses no `put`.

## Cost

`bench.mirrors`, two alternating runs each on three shared cores:

| | 0.3.0 | Now |
|---|---|---|
| 16 mirrors of 10 files: last copy after a moved symlink | 0.67, 0.96 s | 0.90, 0.74 s |
| 20,000 files: moved symlink | 2.0, 2.5 s | 2.4, 2.6 s |
| 20,000 files: edited file | 1.9, 2.4 s | 3.5, 2.4 s |
| 20,000 files: idle office | 0.019, 0.018 cores | 0.018, 0.019 cores |

Each publication costs the origin one synced file, and each update a second write of the mirror's record. An office that no `any:` mirror follows now scans the path too, for up to 2% of a core.
The survey was not measured at scale.

## Limits

- **Independent origins.** London has published X and Paris Y, whose files are newer, and neither has had the other. Y may be the next build, or an old one that was copied without its times.
  Both histories leave the same bytes, times and lists at all three nodes, so no rule is both safe and live for files that are placed without the daemon. Going back is not forced: waiting would be safe, and taking Y is our choice.
  Waiting would stop every `any:` mirror whose offices get their builds by `cp` or an unpacked archive, for as long as the office of its copy is down, to guard against an old build that is copied in later than a new one.
- **A rollback that nobody watched** is invisible to every design only if its changes cancel out while the daemon is stopped and leave no stamp. We first claimed more, and a review refuted that: a `put` passes through the daemon,
  a moved symlink has a new time, and a daemon could scan without a subscriber. Within one origin, the scan clock now orders such a rollback. At an independent origin, it passes for a late upload.
- **A share that is restored without its `state_dir`** is, for its daemon, the same as a rollback that keeps the old times.
- **A rolled-back record** goes unnoticed for a lone file, and where the copy has no extended attributes.
- The rules for restored origins, and the open case of a new origin, have been [replaced by epochs](mirror_epochs.md).
