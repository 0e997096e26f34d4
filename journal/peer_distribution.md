# Builds travel between their readers

## The problem

`vantage get` took every byte from one office. In `release_day`, 40 homes fetch 36 MB from an office with 60 Mbit/s, and the last needed 8.9 times
the bound of Kumar and Ross: the largest of the build's time on the origin's uplink, its time on the slowest downlink, and the time of all copies on the sum of
all uplinks. For 6,000 homes and 10 GB, one office needs 31 days and all uplinks 74 minutes. libtorrent reaches 1.4 times the bound here, but takes lookups to 24-172
times their floor. The goal was 1.35, with lookups at 1.3, and 1.8 when a fifth of the homes lose power.

All tuning below used seeds 101 to 103 of the simulator. A figure is their mean of last home / bound, and differences below 0.02 are noise.
[The manual](../docs/internals/peer-distribution.md#performance) has the results on other seeds.

## Where the swarm runs

| Option | Verdict |
|---|---|
| The command schedules, over client streams | The daemon must serve anyway, so there would be two drivers, and a third for the simulator |
| **The daemon schedules and serves, on `StreamHost`; the command verifies and writes** | Chosen. The simulator replaces only the disk. The first real run gave 1.35 for a seed on which the simulator gave 1.36 |
| Every `get` uses the swarm | It would lose deltas, per-file read errors and the tuned stream, for the commonest case. So a lone reader keeps the stream and only watches the tracker |

A lone reader that others join resets its stream, because nothing else withdraws 64 MiB of queued requests, and plans again. Its staged files
are then ordinary partial data, so the change needed no new state. Other readers keep their stream, which has no thread, for the office's log and `vantage transfers`.

## How a daemon reads an artist's files

The packaged daemon is another user, and the tree is private.

| Option | For | Against |
|---|---|---|
| A copy in `state_dir` | Survives restarts and edits | 40 GB twice. A reflink needs one file system |
| Group access or an ACL on the tree | No state | Changes the user's permissions up to the home directory. The daemon could then read any file there, and a symlink could lead it elsewhere |
| A descriptor of the directory | One descriptor | `openat` still checks the daemon's own rights |
| A process of the user that outlives `get` | Opens files on demand | Dies at logout, holds a script's pipes, and is a second daemon to upgrade |
| **A read-only descriptor of each file** | Grants exactly those inodes. It follows the staged file through its rename, so one mechanism serves during and after the download. A symlink swap has no effect by construction | Lost at a restart. It pins deleted files and mounts |

Each of those costs needed a rule. Deleted files are closed every few seconds; a review found that `rm -rf game; vantage get` still hit a full disk, so a join now waits for that sweep.
Only the system's own mounts are held for long. The first test for that compared the destination's device, which missed symlinks, inner mounts and bind mounts; it now compares each file's mount ID.
An edit in place is caught because the daemon checks each chunk's digest before it sends it, which the reader must do again.

## Grants

| Option | Against |
|---|---|
| A secret that all readers share | A removed reader keeps it |
| Peers evaluate the `allow` list | It discloses the list, and is as stale as a peer's last contact |
| A signed grant with an expiry | A short one ends a download with its origin, a long one outlasts a removal, and both need clocks |
| **A signed grant that ages only by the origin's announced time** | Chosen. While the origin is down, no peer hears that time has passed |

The signature covers the reader's groups, so a removal from a group voids it at every peer that knows of the change.

## Scheduling

The first version had 8 sources and reached 1.313. Each row changes that version alone:

| Change | Last / bound | |
|---|---|---|
| 12 sources | 1.333 | |
| 5, 4 and 3 sources | 1.287, 1.300, 1.337 | Fewer readers share an uplink, so a piece crosses a hop sooner. Six are the default, because `release_churn` preferred more (1.667 with six, 1.643 with eight) |
| The number of sources ignores a reader's lag | 1.363 | The median barely moves (1.299 against 1.283): the rule makes all finish together |
| No source is replaced for its rate | 1.303 | No gain in 35 s: the tracker already assigns by upload rate. It stays for hours-long downloads, and for sources that have nothing to offer |
| No endgame | 1.313 | No gain without faults. It bounds what a slow source can cost |
| Depth of 3 round trips + 200 ms; 1.2 + 50 ms | 1.320, 1.317 | See below |
| `HAVE` waits 200 ms instead of 40 | 1.323 | |
| With 5 sources, the origin admits 16 readers instead of all | 1.320 against 1.29 | |

With 7 of 20 homes behind symmetric NATs and 10 behind port-restricted ones, ranking sources by their NATs gives 1.81 against 2.10 (six seeds). Leaving public
members to the symmetric ones accounts for 0.03 of that.

Wrong guesses and their repairs:

- **Telling readers what the origin has sent does not stop repeats.** The notice waits behind a piece, for 0.8 s at 0.8 Mbit/s a reader, and a fifth of the first copy's
  requests were repeats. The origin now declines them; there is none until the last unsent pieces are requested.
- **Lag against the mean of all readers** counted dead members, late ones and stale reports. Survivors seemed to lead, and fell to three sources.
  The tracker now extrapolates each report, and takes the median of those that started together.
- **A silent source's pieces still counted as available**, so the origin resent them last.
- **A shallow pipeline seemed free**, because a swarm has other streams to fill an uplink. With one source, a lost request is a tail loss of bulk, and the source idled for 0.5 s at a time.
  A lone holder's 20 MB took 16.7-23.4 s on 8 seeds with a margin of 100 ms, 16.7-18.6 s with 300 ms and 16.5-17.7 s with 600 ms. The swarm gave 1.280, 1.270 and (500 ms) 1.263. The margin is 400 ms.
- **The origin closed its source 10 s after the last manifest.** A reader that hashed its destination for longer found no origin, and so did each retry. The origin now reopens on demand.
- **Falling back to the origin's stream was final**, and a suspend looked like a stall. It now lasts five minutes.

## The manifest was the latency problem

Lookups were at 1.4-3.0 whatever the scheduler did. The slowest all began within 200 ms of the release: forty manifests of 44 KB are forty interactive replies, 1.8 MB
into the office's buffer of 100 ms. The same manifests are a throughput problem at scale. At 0.06% of the build each, 6,000 take the origin's uplink for half of the bound.

| Manifest | Last / bound | Lookups, p99 / floor |
|---|---|---|
| On each reader's stream | 1.29-1.31 | 1.34-3.01 |
| The same, pinned to bulk (two seeds) | 1.25-1.28 | 1.28-1.32 |
| **Through a swarm of its own** | 1.25-1.28 | 1.30-1.37 |

The last solves both problems, and is a version with one file to everything but its reader.

The remaining misses are homes at 20 ms from the office, whose requests wait 5-9 ms in their own uplink's queue or 5-7 ms in the office's. No scheduler setting moved that.

On real daemons the change took lookups from 1.49-2.79 to 1.40-1.54 and one 2.03, and the last home from 1.31-1.36 to 1.29-1.34 (six and four seeds, run alternately; other changes lie between the two commits).
So real daemons miss the goal of 1.3 by about 0.2 more than the simulator does. That gap, and the 2.03, are not explained.

## Not done

- 6,000 homes were not simulated: 600 take an hour of CPU time. Their last homes finish 16 s after the median, which was not investigated. The tracker's 300 bytes for a member are computed, not measured.
- Peers send no deltas. A signature would disclose the reader's old files to any member, and a crowd's update is therefore whole chunks.
- A source shares its uplink equally among its readers. Sending one piece at a time would shorten each hop, which matters where the origin's uplink is near the bound:
  12 homes and 6 MB take 1.7 times the bound, of which 4 s follow the origin's first copy.
- Descriptors could survive a restart in systemd's descriptor store.
