# 6,000 readers at one origin

## The problem

[At full size](where_the_time_goes.md), the origin of a release refused 5,700 attempts and admitted about 280 readers a second, and the median reader had its first piece after 10 s.
The target is no refusal, and 3 s.

## The limit

| Part | Count | Time |
|---|---|---|
| The origin's CPU | A reader needs a stream and two tracker calls, which are 27 datagrams with their repair packets and acknowledgments, and two signatures. Two of three also need a session, about 0.35 ms. That is about 0.7 ms, beside 0.55 cores of lookups | 3 s for all on two cores, and 1.5 s for the median |
| Its uplink | 6,000 times about 3 KB. The manifests would be 144 MB, so they must come from peers | 0.7 s, meanwhile |
| Round trips of 135 ms | Header, announcement, subscription, manifest, piece. A new link sends the last two at 2 Mbit/s | 1.0 s |
| Hops | The origin serves 48 readers, and 48 times 12 times 12 exceeds 6,000. A hop takes about 0.6 s | Meanwhile, for all but the first readers |

So the median needs about 2.5 s, and only if every part is near its limit.

## Method

Two loads replaced the cluster. Both were patches that are not in the repository.

- **A real origin.** `vantage-office-load` with a share, whose 6,000 simulated homes sent the real request within 1 s and announced themselves, but fetched only from the origin. The daemon had two cores, beside 660 lookups a second.
  If the homes' three cores fall behind by 0.4 s, their timeouts look like a collapse of the office. We took that for one until the load printed its own lag, and discarded such runs.
- **A simulation** of `consumer_release` with 20 MB and `--cpu-us 15`, in which the readers start within 0.4 s, stop after three pieces, and print the time of each step. It takes 750 CPU-seconds.
  A quarter of the mesh at 50 us is cheaper, but overloads the other offices too, and makes the origin's turns too long.

## Admission

Each row has the runs of the real origin in which the homes kept up, on a machine with a load of 60 to 170.

| | Refused attempts | Header: 50%, 90%, last, s | Failed lookups of 6,755 | Threads |
|---|---|---|---|---|
| Before | 14,000 | 1.9, 3.8, 9.4 | 1,292 | 420 |
| The first three changes below | 7,200, all for sessions | 1.2, 3.6, 7.3 | 985 | 38 |
| Also retry times, and the next section | 0; 0; 630 | 1.2, 3.3, 4.0; 1.2, 3.1, 4.4; 1.9, 5.5, 7.0 | 0; 0; 50 | 38 |

In the worst run, sessions returned at 400 a second although the CPU had room, until the retry times exceeded their bound. Their spacing had been measured while the handshakes were starved. An underestimate corrects itself by another
retry time, and an overestimate never does. With a spacing of at most 0.7 ms, 90% had their header after 2.4 and 2.7 s. Lookups that need a new session wait among the readers: their p99 was 1.6 to 5.9 s, where they used to be refused.

At full size, commit 444ac71a had all of this but a shorter spacing. The first piece came after 5.3, 9.0 and 12.7 s instead of 11.1, 22.2 and 34.6, on machines with less steal time, and 1,194 gets were still refused a handshake.

| Change | Reason |
|---|---|
| Streams to a share bypass admission | A refused `get` only retries, and its refusal throttled all lookups of that office. The share server has its own bounds |
| One thread reads all requests; equal downloads share a thread and an open source | The origin had 390 threads, and each reader opened the source. A crowd also gets its acceptance with its header, which saves a packet each way and the request for early data |
| The publication has no timeout | [A late origin sent its readers to its own stream](bug_late_origin_gave_no_swarm.md) |
| Sessions get a [retry time](cold_start.md) | The remaining refusals were all of handshakes |

`Close` still waits until the local socket has taken its frame. That socket is not full in a crowd, and the call did not show in the profile. Transfers got no retry time of their own, because nothing refuses them any more.

## The first pieces

Simulated medians in seconds, one seed each. Differences of 0.1 are noise.

| 240 homes, no CPU model | Manifest | First piece |
|---|---|---|
| None of the following three | 1.34 | 2.09 |
| All | 1.05 | 1.45 |
| All but the manifest's grant and sources for the build | 1.05 | 1.94 |
| All but the tree | 1.20 | 1.64 |
| All but requests that follow the subscription to the origin | 1.15 | 1.46; the first tenth 0.58 instead of 0.42 |

| 6,000 homes | Header | Manifest | First piece | The first 1% have a piece |
|---|---|---|---|---|
| Before | 2.84 | 3.84 | 4.81 | 2.14 |
| Bypass, the first form of retry times, the tree, the manifest's grant and sources | 2.11 | 2.99 | 3.38 | 1.65 |
| Also the early requests, and the minimum rate below | 2.46 | 3.18 | 3.51 | 1.18 |

The time from the header to the first piece halved, from 2.0 s to 1.05. The last row's header is later because the simulator charges the origin as much for a packet of bulk as for any other.

- **The least loaded sources are the newest.** A tracker that balances load therefore builds a chain while a crowd arrives. One source of each reader now comes from a tree in the order of arrival. Only 12 children were tried.
- **The manifest's swarm and the build's were strangers.** A reader announced itself again, and opened six new sessions after three old ones. One tracker for both was the first plan. It fails for a late group among
  thousands of holders that no longer have the manifest, and it would list readers as sources during a long plan. Sharing only the grant and the sources has the same effect on the first piece.
- **The origin's minimum rate of bulk did not hold.** The throttle allowed 64 Mbit/s, but the scheduler gave bulk 32 packets per turn, which was 20 Mbit/s on a saturated loop. On the real origin, the first 48 readers waited 1.5 s for one piece.
- **The tracker** spent its time walking a map of sources. It now samples arrays, and its functions take about 1.5% of the profile instead of 4%.

**Cost.** `release_day` did not change on four simulated seeds: the last home at 1.23-1.26 times the bound instead of 1.24-1.27, and lookups at 1.29-1.39 instead of 1.31-1.37. With 240 homes and 20 MB, the median copy came 0.2 to 0.7 s
sooner, and the p99 of wired lookups was 1.27-1.52 in four runs, against 1.16-1.40 in four without these changes and 1.25-1.30 in two without the tree. That may be a cost of 0.1, and these runs cannot tell.

## What stands in the way

- The origin's CPU. Its loop's profile is flat, with no function of its own much above 1%, so only fewer datagrams would help. The build's first announcement could wait for seconds, which would move 7 of the 27 out of the peak.
  We computed a gain of 0.15 s for the median, and did not build it.
- A `get` needs about 25 ms of CPU time before its first piece, half of it to start. Where twelve homes share a core, that adds up to 0.3 s.
- A request to a peer still waits for its first `HAVE`, which is one round trip for the manifest and one for the build.
- Without peers, each reader holds its own copy of a batch of the manifest, of up to 1 MiB. 4,096 paused readers of 8,000 long names took 2.4 GB.
