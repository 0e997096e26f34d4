# Mirrors, `any:`, `--reuse` and rate limits

## Problem

A studio kept copies current with cron and `get`. Each run made the office walk the tree and send its manifest, and made the home
read its whole copy. `get` named one office even where a nearer one had the build. A new build beside the old one crossed the network whole,
and took 14 times as long as `rsync --link-dest`.

Figures are from two cores of a machine with a load average of 50 to 80, so they are noisy. `bench.mirrors` and
`bench.transfers transfer/home` (100 Mbit/s, 40 ms) produce them. Every copy is compared with its source.

## Finding a change

| Option | Cost at the office | Verdict |
|---|---|---|
| Each home polls with a full comparison | One poll by rsync of 50,000 files takes 0.52 CPU s at both ends together. 6,000 homes once a minute would need 52 cores for that (arithmetic) | Rejected |
| Each home polls a cached version | 6,000 requests per interval, and the interval is the delay | Not built |
| inotify | Misses the other clients of a file server, and needs a watch per directory, so polling is still needed | Not built |
| One scanner per path, and one idle stream per mirror | Below | Chosen |

| Mirrors | Files | Idle office | First and last copy after a moved symlink | After an edited file |
|---|---|---|---|---|
| 16 | 10 | 0.003 cores, 21 MB | 0.7 s, 0.7 s | 0.9 s, 0.9 s |
| 1,000 on 20 homes | 10 | 0.013 cores, 36 MB | 2.3 s, 7.4 s | 2.1 s, 7.2 s |
| 1 | 50,000 | 0.012 cores, 62 MB | 9.0 s | 12.6 s |

All daemons shared the two cores. 6,000 separate homes were not run. The 9 s include two scans of the office, because
the scanner and the download do not share a snapshot and files below 16 KiB have no cached hash. Sharing it is the next gain.

The state that the office sends is the version and not a digest of stamps. Stamps differ between offices and after a remount,
and each such difference would make every home read its copy. The version ignores modes, so a second digest covers them.

The home stores one digest of that state, its options and its copy's sizes, modes and times. So one comparison decides after a new version, a
reload, a restart and a local edit, and the file needs no parser. The first draft compared only when the state changed. It would have stuck
if the source went from A to B and back between two polls while the mirror fetched B; comparing with the current state periodically ends that.

An office that offers its mirror again has one window that transactions do not close: the empty directory before the first update. A home with
`delete = true` would empty its copy. The mirror therefore marks an empty directory as incomplete when it starts.

An idle stream notices a killed office only when it sends. With a keepalive every 15 s, a mirror moved to another office after 23 s, and
showed the failure of the last one after 28 s.

## `any:`

A stream to `SERVICE.any` moves only before an office has seen it, and at most three times. A transfer must also leave an office that lacks the path
or the version, or fails after an hour. So the daemon only ranks the offices, from the records and round trips that it has, and the command
tries them by name. That adds no round trip: a small file took a median of 36-42 ms with `any:` and 40-61 ms with a name.

When only other versions are left, the transfer could fail, wait or start again. Waiting for a dead office turns a replicated share into an hour's hang, and
failing makes the user run the same command, which takes the other version anyway. It starts again, after 5 s for an office that only restarts.
Without a bound on those restarts, two offices that each fail with their own version would alternate for ever.

## `--reuse`

The search for old chunks cuts and hashes a whole file, and then reads and hashes each chunk again to copy it, on one thread. Most files of a
build are unchanged, so `--reuse` first reads each chunk at its own offset, once, on up to eight threads. Only the rest is searched for. Where the
file system can, the file is cloned first and matching chunks are not written. `copy_file_range` gains nothing elsewhere, since the bytes
are in memory already for their digest.

| Old and new build | `get --reuse` | `rsync --link-dest` |
|---|---|---|
| 1 GB, 5% of the files rewritten, all times new; before the change below | 9.0, 9.9, 10.6 s | 7.5, 8.1, 8.6 s |
| The same, after it | 4.7, 5.0, 6.9 s | 7.0, 7.2, 7.5 s |
| The same with unchanged times, before | 6.7, 8.3, 8.6 s | 5.6, 6.2, 6.4 s |
| After | 5.0, 5.4, 9.1 s | 6.2, 6.4, 6.4 s |
| 5 MB with unchanged times, after | 0.16, 0.16, 0.25 s | 1.3, 1.4, 1.5 s |
| 1 GB, no change, all times new, before | 2.5, 4.2 s | 4.7, 4.8 s |
| 200 MB, insertions in every file, before | 2.6, 3.1 s | 3.4, 3.6 s |
| 20 MB in 10,000 files, 5% rewritten, before | 2.0, 2.4 s | 3.3, 3.5 s |

At 200 MB the first version already won, which hid a fault: the receiver sent its requests while it copied, but read no answer until it had finished. The sender
stopped at the stream's flow control, so the 4 s on the network and the copying added up. Now a request that needs nothing from the sender first takes the
chunks that have arrived. Doing so at every request would empty the window of a first copy whose disk is the limit. The slowest run after the change is each series' first,
in which the office hashes the new build. rsync's times include about 1 s of ssh setup, and it syncs nothing.

With unchanged times rsync reads nothing and makes hard links. Without reflinks, no tool that writes independent, verified copies can match that for a large build with
few changes: it has to read and write every byte. A hard link would let an edit of one build change the other. In one run rsync kept a stale file, which
had been rewritten with the same size within the same second.

## Rate limits

Reading slowly does not limit the network, because the sender fills the stream's buffers at full speed. Pacing at the office needs a timer for each reader.
The receiver therefore paces its reads, and requests single chunks within a window of half a second. A `put` paces its writes.

| Workload | Limit | Ideal | `get` | `rsync --bwlimit` |
|---|---|---|---|---|
| 25 MB in 62 files | 20 Mbit/s | 10.0 s | 10.3 s | 11.2 s |
| 5 MB in 2,500 files | 4 Mbit/s | 10.0 s | 10.7 s | 11.5 s |

## The release workload

The bound counts a home's uplink from the start of its fetch until it is lost, so that it stays a lower bound under churn. Copies are hashed after the run, and
a test plants a corrupt one. libtorrent 2.0.8, seed 1, one run each on six shared cores:

| Scenario | Bound | TCP: last / bound, lookups' p99 / floor | uTP | Vantage without peers |
|---|---|---|---|---|
| `release_day` | 26.0 s | 1.39, 172 | 1.44, 24 | Not run |
| `release_churn` | 21.9 s | 1.81, 183 | 1.94, 23 | 10.3, 1.34 |

The emulator's timing error had a p99 of over 100 ms under TCP and of 1 to 4 ms under uTP, so TCP's figures are rough.
The first runner waited for killed homes until the timeout. Its test had killed a home before the start, when `get` fails at once; it now kills one meanwhile.

## Three wrong answers

An independent check found that a mirror could go back to a lagging office's version, stay `current` with other content, and fill the directory beneath its unmounted disk.

**Order** ([since replaced](mirror_order.md)). Versions are digests, and offices share no log of them. A rollback by `put` and an old build that arrives late leave the same files at an office, so no rule
can tell them apart from that office alone. The mirror must then keep its copy and say so.

| Evidence that another office's version is newer | Against |
|---|---|
| That office's history contains the copy's version | An office has no history of a path that nobody watches, and one that skipped the version would be refused for ever |
| The time at which that office first saw it | A lagging office that scans for the first time looks newest |
| The change times of its entries | A `put` in progress changes the directory's, and `cp -al` those of all old files, just when the office lags |
| A timeout | It only delays the wrong answer |
| **The modification times of its files, and of symlinks such as `latest`** | Chosen. Copies keep them, and a moved symlink dates a rollback. Builds with fixed times need the symlink |

The followed office needs no evidence, so its rollbacks always propagate. The record precedes the update, and the update is pinned to the announced version, so a crash leaves
the record at least as new as the copy. An update that fails without a change restores it; otherwise an office that died while sending the newest build would bar the second newest.

**Content.** Adding the change time to the record would have left tmpfs, ZFS and open mappings wrong, and an edit in the instant after the commit. Both ends now use the sender's rule:
a stamp stands for content only if it was reliable when that content was hashed, and anything else is hashed again within a fixed share of the time. This replaced the guess at edits from
recent modification times. It costs one more read of the copy after each update.

**Mounts.** The shares' record of mount points now serves mirrors too. Unlike a share, a mirror creates its parents, so a mount point that vanished with its removable disk still counts.

## Two that remained

**Attributes.** The record after an update compared only content with the manifest, so a `chmod` or `touch` in that instant became part of the record. Comparing modes and times too would make
a mirror on exFAT update for ever. Accepting a difference that survives a second update would double each update there, and miss a repeated edit. The mirror instead sets the attributes of a differing entry again:
if that changes nothing, the file system cannot store them.

**A late old build.** With a symlink at each office, a slow office can publish build 1 after the followed one has published build 2. Its time is then later, and a mirror that lost its office went back to build 1.

No rule is exact here. Take two histories: the publisher's order is 1, 2 and Paris lags, or it is 1, 2, 1 and Paris skipped the first two. With London down, Paris and the mirror hold the same bytes and times in both.
One of the two must get the wrong treatment, so the mirror chooses the one that it can report: it keeps its copy and is `failed`. It remembers the last 64 versions that it replaced, and returns to one only if the *origin* of its current version did.
An office that offers its mirror passes the origin on, so a rollback still arrives that way. For a build that the mirror never had, nothing but times remains; requiring newer files too would refuse a promoted release candidate, and was rejected.

**A damaged mount record** was rebuilt unless the directory was empty. But any directory could be a mount point that only the record named, so each damage now fails the share or mirror until its owner deletes the record.
Members get an error without the office's paths.
