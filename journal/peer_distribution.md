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
So real daemons miss the goal of 1.3 by about 0.2 more than the simulator does. The next section explains that gap.

## The gap between real daemons and the simulator

Only the ten homes at 20 ms matter: their floor is 21.5 ms, so 1.3 allows 6.5 ms, at about their 96th percentile. A list of every request, for seeds 201 to 203 on 12 to 16 cores, gave:

| Their time above the floor, ms | p10 | p50 | p90 | p96 | Lookups, p99 / floor |
|---|---|---|---|---|---|
| Simulated | 1.5-1.6 | 2.7-2.8 | 4.3-4.8 | 5.5-6.2 | 1.27, 1.27, 1.44 |
| Real, with the emulator's cores kept awake | 3.0-3.2 | 4.4-4.8 | 6.7-7.5 | 8.1-9.2 | 1.40-1.43 |

The gap has two parts. The first is **about 1.8 ms at every quantile**, also at 230 ms, which is 0.08 of the floor. That fits a cost of each request in the daemons and the test bed, and not occasional stalls
from hashing or the disk. How the daemons and the test bed share it was not measured. With eight cores for each of four simultaneous runs, on a later commit, it was 3 to 4 ms.

The second is **the first seconds of serving**, and `--timing-error-us 50 --wakeup-us 100` reproduces it. With twice that error a home queued up to 113 ms in its own modem. Until its first queue, an uplink
is limited to the fastest train of any link. A new link has one or two trains, and one late packet makes it read several times too high, so a home with a dozen new links has no useful limit. Each later probe adds 4 to 7 ms for 0.3 s,
because the uplink's model waits for the feedback of distant readers.

The median of the links' rates is steady within about 1% on a home's uplink. Simulated with that noise and with more lookups, on one to four of seeds 301 to 304:

| Change | p96 before 6 s, ms | p96 later, ms |
|---|---|---|
| None | 27 | 6.9 |
| The first limit follows the median, if most links agree | 12 | 7.1 |
| Also no probe beyond 98% of it, once a queue has confirmed it | 14 | 6.3 |
| Also as the bottleneck's service rate | 12 | 6.2 |
| Also half the wait for feedback, and half the first growth | 9 | 5.7 |
| A smoothed median, with the ceiling only where links agree within 4% (one seed) | 17 | 6.0 |

The whole test suite then found two costs. Where most links share a narrow path and one avoids it, the median halved the goodput or worse, so a link with three faster trains must veto it. An office with 30 equal
narrower downlinks stayed at their rate for 3.7 s, so the slower growth had to go. With both repairs it passed the suite. On unused seeds of `release_day`:

| | Last / bound, before | After | Lookups, before | After |
|---|---|---|---|---|
| Simulated with that noise, 6 seeds | 1.27-1.31 | 1.26-1.27 | 1.49-2.35 | 1.33-1.51 |
| Real, 3 seeds, steal under 0.05 of 8 cores | 1.26-1.29 | 1.26-1.27 | 1.55-1.61 | 1.46-1.50 |
| Real, 3 seeds, steal 0.4 before and 0.1 after | 1.26-1.28 | 1.27, 1.29, **1.49** | 1.62-1.76 | 1.48, 1.58, **2.20** |
| Real, 3 seeds, steal 0.1 before and 0.24 after | 1.27-1.30 | 1.26-1.31 | 1.50-1.55 | 1.61-1.68 |

It was not merged, because it changed every uplink. [A conservative mode](#a-conservative-uplink) for nodes that serve a swarm replaced it.

## A conservative uplink

A trace of each uplink's model, with `--timing-error-us 50 --wakeup-us 100`, showed that the worst requests were not probes. They had three causes:

| Cause | Queue in a home's modem |
|---|---|
| One fast train of a new link ends a known capacity. The provisional limit has already expired, so the links send five times the uplink | 280-570 ms |
| Six new links start at 2 Mbit/s each, before any train has been reported | 120 ms |
| The first limit follows the fastest of a few trains | 30-45 ms |

Seeds 301 to 304, the first 19 s of the release. "Misses" are the requests at 20 ms that exceed their floor by 6.5 ms; 4% in all would meet the target.

| Change, each on top of those above | Misses in the first 3.5 s | Later | p96 of a home's queue in the first 3 s, ms |
|---|---|---|---|
| None | 24% | 5.6% | 17.5 |
| The mean of the links' trains instead of their maximum, and a gradual end of a known capacity | 25% | 4.8% | 9.4 |
| Start at 0.78 of it, never lift the limit at once, headroom of 4% | 24% | 4.0% | 5.4 |
| At most 3.5 Mbit/s for 0.8 s | 15% | 5.6% | 2.9 |
| Probe at a quarter of the speed, with 0.4 ms of pacing credit | 11% | 3.3% | 2.4 |
| The same without the slow start of the third row | 20% | 2.9% | 56 |

The small credit alone gave 2.9% against 3.2%, and was dropped. So was a veto by a link with faster trains: the emulator's tick makes some of an office's trains 50% too fast.
The remaining rules apply only while a node has three readers. That leaves every other traffic unchanged, and an uplink that serves others can afford the slow start. Whole releases, on the same seeds:

| Start; growth per second; headroom | Lookups | Last / bound |
|---|---|---|
| 0.78; 10%; 4% | 1.30-1.44 | 1.31-1.36 |
| 0.85; 14%; 2.5% | 1.30-1.38 | 1.27-1.31 |
| 0.8; 18%; 2.5% (chosen, with 3%) | 1.29-1.34 | 1.28-1.31 |

On seeds 501 to 504, which had not been used, lookups fell from 1.39-1.65 to 1.28-1.34, and the last home stayed at 1.27-1.29 against 1.26-1.30.
`release_churn` did not gain on two seeds: 1.37-1.51 before, and 1.39-1.76 after, with the last home at 1.50-1.57 and 1.53-1.62.

The mode delays a release by 1 to 2 s, whatever its size: 300 homes took a median of 12.9 s for 20 MB, against 11.1 s without it, and their lookups 1.19 against 1.33.
At an office whose lookups took 75 Mbit/s, it held the first copy back for 3 s. So its limit adds to the earlier traffic, and the origin of a crowd does not use it.

**What stands in the way of 1.3.** The median request at 20 ms already takes 3 ms of the 6.5. One packet takes 2.4 ms on an uplink of 5 Mbit/s, and a request can wait behind a whole one, so
only smaller bulk packets would shorten that. Real daemons add the 1.8 ms above. They ran alternately, on a machine whose 32 cores were mostly busy with other work:

| Seed | Before: last / bound; lookups; those without a stall; timing error p99 | After |
|---|---|---|
| 501 | 1.64; 36 failed; 2.67; 41 ms | 1.57; 3.81; 2.65; 61 ms |
| 502 | 1.32; 1.57; 1.46; 0.4 ms | 1.77; 1.68; 1.42; 9.5 ms |
| 503 | 1.29; 1.47; 1.44; 0.3 ms | 1.30; 1.58; 1.37; 1.6 ms |
| 504 | 1.29; 1.53; 1.53; 0.7 ms | 1.30; 1.38; 1.37; 0.3 ms |

So the gain on real daemons is at most about 0.1, and these runs are too noisy to establish it.

**The late last home** appears with stalls. With `--network-stall-percent 10 --process-stall-percent 6 --stall-ms 6` and 12 MB, it finished 0.1 to 3.8 s after the 95th percentile, before and after these changes.
In the two cases that were traced, it was behind from the middle of its download, so the endgame is not the cause. Which of its limits the stalls had lowered was not found.

## A crowd at its origin

With 6,000 real daemons, 20 MB and an origin that got half a core, 11% of the gets failed as `unreachable` before its first answer. The others all took 164 to 205 s, and almost every byte came from peers.
That is 1 Mbit/s for the first copy, near the least that an overloaded node allows its bulk. Three changes lower the origin's load; their gains were not measured separately:

- A get waits a minute for the first answer of an office whose record lists the share. A wrong name still fails at once.
- Only the first 256 readers keep their stream. Each stream cost keepalives and a step in every scan of the server's transfers. The origin's log no longer shows how the others ended.
- Joining, serving and downloading share one announcement. A reader that lacks sources announces at most eight times as often as the tracker asks, where it used to start at 150 ms in any swarm.

### The first copy

[The measurement at full size](where_the_time_goes.md#what-paced-the-release) confirmed the inference for the first 13 s. A simulation of all 6,040 nodes reproduced it, with 675 lookups a second at the
origin and 20 us for each of its datagrams. To make it affordable, readers fetched only one piece from their peers. One seed:

| 8 s after the start | Origin's limit on bulk | Distinct pieces sent | Announcements |
|---|---|---|---|
| Before | 1.6-3.2 Mbit/s | 25% | 11,600, with readers still to come |
| With a minimum rate, and fewer announcements | 64 Mbit/s | 100% | 10,900; 12,600 once all had joined |

Admission did not change: 5,995 readers had their header after 10.7 s, through 24,000 refusals. That is the cost of a session and a stream for each reader, and it remains.

| Change | Reason |
|---|---|
| The origin keeps 0.5 Mbit/s of bulk for each reader, up to 64 | The throttle's floor of 1.6 Mbit/s needs 100 s for 20 MB. The first value, 0.064, did nothing for 60 homes |
| One announcement for each swarm instead of three or four | Serving and downloading share one, and the end waits for the regular one |
| The timeouts that lead back to the origin's stream grow to the tracker's interval | A crowd that starves for 10 s would otherwise start again, all at once |
| Up to 30 spare candidates, and a new announcement when they run out | At full size, 21% of the homes ended with sources that sent nothing, and could wait 60 s for others |
| Three sources for a manifest of two pieces | Six sessions each |
| No search for relays on a direct route to a source | 300 homes, 20 MB: 37 links per home instead of 57, 17% less CPU time in the simulator, and a median of 12.9 s instead of 13.4 |
| The tracker's index points to its members | It looked each of about 100 sampled members up twice. Not measured |

On 30 real homes with 10 MB, whose origin was stopped for 35 of every 50 ms, the last copy took 34.5 s instead of 58.0, and the origin spent 42 ms of CPU time per reader instead of 80.
That is one pair of runs, on two cores at a load of 120.

Peers that exchange candidates were not built. With the tracker's interval at 60 s, as it is for 6,000 readers, 300 homes took a median of 11.1 s, against 11.9 s for the earlier build at 3 s.

## Serving after a restart

| Option | Against |
|---|---|
| systemd's descriptor store | Survives no reboot, and exists on no other system |
| The daemon repeats the `get` | Reads every byte, and needs the origin and write access |
| **A record of the chunks, paths and inodes** | Chosen. The daemon needs its own permission to read, so it covers mirrors and public trees but no private home directory |

The first version recorded any passed descriptor, even one without read access, which let a local user make the restarted daemon open the daemon's own files. A review found that, and the record now needs a readable descriptor.

## Not done

- 6,000 homes were not simulated: with 200 MB each takes 6 to 7 CPU-seconds, and no function has over 5% of that, so the run needs 10 to 12 CPU-hours. 600 took an hour and gave 1.07 for 95% of them; 300 with 170 MB took half an hour on the present build and gave 1.06. In both, the last homes finish about 15 s after the median, which was not investigated. The tracker's 300 bytes for a member are computed, not measured.
- Peers send no deltas. A signature would disclose the reader's old files to any member, and a crowd's update is therefore whole chunks.
- A source shares its uplink equally among its readers. Sending one piece at a time would shorten each hop, which matters where the origin's uplink is near the bound:
  12 homes and 6 MB take 1.7 times the bound, of which 4 s follow the origin's first copy.
- An office is a source only for the path that it has fetched. Serving a subtree of a mirror needs pieces that are addressed by digest instead of by version.
- With `any:`, each office has its own swarm. Sharing one needs grants that another office's readers can verify. Forty swarms of 150 homes still use every uplink, so it would help only small crowds.
