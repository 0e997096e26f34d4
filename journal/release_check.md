# An independent check of releases, the data plane and TCP links

A model that wrote none of peer distribution, mirrors, the sending threads or the TCP links read them, listed what the manual promises, and
compared that with what clients sent and got. The first pass ran on 9e9ff966, and [the last](#after-the-last-fixes) on 6b4d37f6. The machine had a load
average of 45 to 90 on 32 cores, which matters for every stall below.

## Findings

No `get` returned wrong bytes, a mixture or a replaced version.

| Finding | Reproducer | Outcome |
|---|---|---|
| A `get` failed for good where the origin alone took 24 s. The origin closed its source 10 s after the request, a reader with a slower manifest joined later, and no peer had one edited file. Each retry repeated that | 25,000 files at 0.5 Mbit/s | Fixed: the origin reloads on demand, and a failed swarm falls back to the stream. 23 s |
| A disk stayed busy for a week if the destination was a symlink to it, contained it, or was a bind mount | `umount` 42 s after a `get` | Fixed: each descriptor is judged by its mount |
| `rm -r` and a `get` of the next build found the disk full, because the daemon still held the old files | A disk for one build | Fixed: a `get` waits until they are closed |
| A mirror that was edited between its commit and its record kept the edit, and reported `current` | A loop that waits for the commit | Fixed: the record is compared with the manifest |
| A mirror whose source became a file put that inside the old tree, and reported `current` | A moved symlink | Fixed: it fails and changes nothing |
| A mirror misses a write through `mmap` at a source on tmpfs, and refills the directory under an unmounted disk | Direct | Documented. Finding the first would hash such a source continually |

Reading and directed experiments found all of these, and the random campaign none. Each needs a size, a mount or an instant that a campaign does not draw by chance.
The first two came from asking what each timeout and each `stat` assumes.

For the mirror's record, a second comparison of the content would also have worked, at the price of reading each 40 GB build twice. Requiring the
manifest's times and modes would repeat updates for ever on a file system that rounds or refuses them. So only sizes, types, presence and a
modification time within the transfer count, and a `chmod` in that instant is still missed.

These held: 100,000 files, and 30,000 with 1,024 descriptors; 20 gets of one version on one node; a full disk and the resumption; a mirror that is deleted
during its update, or whose source is being put or has lost an inner disk; unmounting the origin's disk 9 s after a crowd. Decompression is bounded by the declared size, and cannot nest.

## Campaigns

| Campaign on real daemons | Size | Result |
|---|---|---|
| [Releases](../docs/internals/fault-testing.md#releases), three runs | 301 faults, 955 successful gets, 521 of them with peers | No violation |
| The same with three planted faults: no digest check at the peer, none at the reader, and no closing of deleted files | 23 faults | 12 `one_version`, 5 `version_digest`, 4 `recovery` |
| Transfers and membership | 32 rounds, 4,630 transfers | No violation |
| Streams over UDP, two runs | 250 faults, 39,488 streams | One episode of 3.3 s: a home resumed after 15 s while two relays began to drop large packets |
| Streams at 150 to 400 Mbit/s with the threads forced on, two runs | 180 faults, 15,877 streams, 5.6 GB | No violation |
| Streams over TCP, two runs | 260 faults, 41,018 streams | Eight stalls of 3.2 to 3.3 s |
| The same while firewalls open, close and police at 2 Mbit/s, two runs | 230 faults, 37,779 streams | 23 stalls of 3.0 to 4.9 s |

P1 and P3 held in every run. The threads start only when the event loop is busy, which no campaign's links achieve. So a patched `EventLoop::IsBusy()` returned true for
52 ms of every 65, which also tests both transitions. With that patch, ThreadSanitizer reported nothing at b96a2752 in 136 process tests, 23 faults of releases and 40 of streams. Two of
those tests failed in that slow build: one by a refusal for CPU overload, and the quota's test once in two runs, for a reason that was not kept. It reported nothing at d3ea5ae3 either, in 34 tests and 30 faults at the high rates.

| Simulated meshes | Commit | Failing seeds |
|---|---|---|
| 2,575 from 41000000 and 42000000 | 9e9ff966 | `--outages` 41000048 (3.4 s), 42000297 (`best_route`) and 42000367 (`unreachable`) |
| 2,000 from 43000000 | e7d99da2 | 43000274 and `--anycast` 43000209 (late errors; the first at an endpoint that drops large packets) |
| 2,000 from 44000000 | d3ea5ae3 | `--outages` 44000219 (`unreachable`) |

## After the last fixes

The product of 6b4d37f6 differs from the final one only in `sync-hosts`. All of these ran at once on six cores.

| Campaign | Size | Result |
|---|---|---|
| Releases, seed 7 | 158 faults, 476 successful gets | No violation |
| Transfers and membership, seed 62 | 48 rounds, 6,024 transfers | No violation |
| Streams over UDP, seed 21, and `--anycast`, seed 23 | 300 faults, 49,837 streams | No violation; longest stall 1.7 s |
| `--tcp`, seed 22 | 200 faults, 30,483 streams | 13 stalls of 3.1 to 4.1 s, in three episodes. P1 and P3 held |
| Simulated meshes from 45000000 | 2,000 | `--outages` 45000141, with a needless `unreachable` |

## Changed tests

Most changes follow a format or an interface. For those that became weaker, the old condition ran on unseen seeds beside release 0.2.1.

| Test | Change | Misses in 0.2.1 | Now |
|---|---|---|---|
| `PullsThatShareANarrowPath…` | A median of five seeds | 0 of 40; median 32 ms | 1 of 40; median 45 ms |
| `RelayLoadSettles…` | A median of three | 1 of 40 | 0 of 40 |
| `test_latency_promise_check…` | Scenario 1 replaces 2, which now misses P4 with 1.52 | 2 of 40 scenarios | 3 of 40 |
| `test_deep_drop_of_a_relay_rate…`, case 435 | A known bug | 2 of 30 | 1 of 30 |

None shows a regression beyond chance, except the first one's median. `OriginSendsEachPieceOnce…` had lost the last quarter of the pieces, and covers it again.
`OpenerKnowsWhetherItsPeerIsOverloaded…` has wider links, and `RequestsOnALinkDoNotCount…` takes a mean; neither was measured in its old form.
The `--outages` generator excuses `unreachable` from 300 ms before a lease ends. Without that excuse, the same one of 400 seeds fails.

## Not covered

A swarm of more than eight real daemons, builds over 16 MB, hostile peers, the expiry of a grant on real daemons, power loss, and P4 and P5.
