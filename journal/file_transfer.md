# File transfer

This is the design of 0.1.0. [transfer_versions.md](transfer_versions.md) replaced its listing, skipping
and checkpoints.

## Problem

Pull 40 GB files and trees of 200,000 small files at the stream's rate over 250 ms of delay, in constant
memory, and never leave a file that looks complete, whatever is killed or loses power.

## Decisions

Only the chosen designs were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the server runs | Threads in the daemon that are clients of its own local API. `get` and `put` share one blocking sender and one blocking receiver | A state machine on the event loop with a disk pool: a second implementation of both sides, to save copies that do not matter at 200 Mbit/s |
| Listing | A window of 16,384 entries, answered in order, so an answer needs no index. A second walk counts totals for the bar | The whole manifest first: memory grows with the tree, and no data flows while it is listed |
| A lone small file | Content inside the entry: one round trip | Entry, request, data: two |
| Resume | A checkpoint bounds the synced prefix; both sides hash that prefix at the same time and compare before new data is kept | Trusting the checkpoint misses a damaged partial file. Hashing without a checkpoint would restart a 40 GB file after a power loss, because of its unsynced tail |
| Partial files | One locked staging directory per destination | Temporary names beside each file: litter after a kill, and a lock per file cannot be held across a batch of thousands |
| Syncs in a tree | One `syncfs` per batch of 1 s, on another thread, then the renames | `fsync` per file: 2 ms each on this disk, so 400 s for 200,000. A lone file does use `fsync`, so it never waits for other programs' data |
| Automatic retry | Only once the peer has answered | Always: a mistyped name would retry for an hour |
| Confinement | `openat2` with `RESOLVE_BENEATH`; entries carry one path component | Checking paths as text races with renames and symlinks |

## Measurements

`python3 -m bench.transfers SCENARIO`, with loss on, on a machine with a load average of 35-50 on 32
cores. The file has 200 MB (`detour`) or 400 MB (`long_haul`); the tree has 200,000 files and 400 MB.
Every `get` finished and was compared with its source. No rsync finished: each was stopped after 50 or
60 s and is rated by the bytes that had arrived. Each figure is one run, in Mbit/s.

| Scenario | Source | `vantage get` | rsync over ssh, BBR | CUBIC | 10 KB lookups during `get`: median, slowest |
|---|---|---|---|---|---|
| `detour` | file | 76, 88, 83 | 16.4, 16.8, 16.3 | 0.3 | 99-102 ms, 137 ms |
| `detour` | tree | 81, 70 | 16.2, 15.9 | 0.5 | 102-103 ms, 261 ms |
| `long_haul` | file | 155, 164, 137 | 19.6, 19.9, 20.2 | 0.3 | 257-258 ms, 333 ms |
| `long_haul` | tree | 117, 79 | 16.6, 17.4 | 0.3 | 258-259 ms, 513 ms |

- Alternating with a forward, `get` reached 95% (`detour`) and 96% (`long_haul`) of its median rate on
  10 s transfers; see [local_api.md](local_api.md). One more round trip and the last sync are fixed costs.
- On loopback, `get` had the same peak memory for 100 MB and 4.5 GB (at most 27 MB), and 25 MB for the
  tree. The serving daemon stayed under 21 MB. A mostly sparse 40 GB file later
  took 307 s on loopback, on a busy machine, and compared equal; `get` peaked at 14 MB and the daemons
  at 21 and 36 MB.
- The tree on `long_haul` is limited by the receiver's file system. On loopback it took 16.5 s to tmpfs and
  37.9 s to ext4 on a loop device, of which 23 s were kernel time and 3 s user time. Creating files from
  several threads is the next step. A rerun that changes nothing takes 1.2 s.

## Power loss

The test copies the image of a mounted ext4 file system, which holds only what reached the device, and
mounts the copy. Each planted fault was caught:

| Syncs removed | Failing tests, of 13 |
|---|---|
| Before a batch's renames | 2 |
| The last one, of the directory or the file system | 6 |
| Of a lone file, written or skipped | 6 |

## Mistake

The checkpoint file was created when it was first needed. On a full disk there was no block for it, so
the rerun started from zero. It is now written when the file is opened.
