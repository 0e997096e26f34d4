# Promise check

## The second check of 0.2.0

A model that wrote none of the product listed the promises, tested the checkers against faulty daemons, and ran
the campaigns on the changing code and then on commit **6874b62**. It did write the emulator's changes and the fix
of the hang below, which has had no second reader. The machine has 32 cores, and its load average was 20 to
100. The scripts that vary the campaigns are not in the repository.

### Promises and their checks

| Promise | Checked by | Fault planted in the real daemon | Reports |
|---|---|---|---|
| P1: the same bytes, in order | `integrity` | A bit flipped in a stream's buffer | 92 |
| P1: no false end of file, even after SIGKILL | `clean_end` | Sockets that close without a reset | 890 |
| P1: saved only after the receiver's commit | `commit` | Reading commits | 808 |
| P2: resumption within 3 s | `resume_time` | A sleep of 3.1 s | 4 |
| P2: failures are explicit, timely and only without a route | `termination`, `failure_time`, `availability` | A wrong error; the other two only in `CheckerTest` | 60 |
| P3: at most one delivery, also with `SERVICE.any` | `at_most_once` | Streams leave a silent office | 71 and 59 |
| P3: a retry is safe when the error says so | `safe_retry` | A wrong `peer_may_have_data` | 4 |
| `SERVICE.any` works 1 s after an office fails, or fails in 3 s | The checker, and a separate script | Only in `AnycastCheckerTest` | |
| P4 and P5 | The load generator, on the networks below | None | |
| `get` returns one version, and `--delete` keeps excluded files | `one_version`, `current_version` | No check of a tree's version | **0**, then 1 |
| A `put` acts at most once, and never overwrites a later one | `put_order` | [0.1.0](command_fault_testing.md) | |
| A revoked member has no access | `revoked_access` | Revocations ignored | 465 |
| Tokens keep their limit, and names are unique | `token_uses`, `revoked_token`, `unique_name` | One use too many | 34 |

The campaign for transfers only ever replaced trees as a whole, so it missed its planted fault. It now also edits
a tree in place and fetches it with `--delete`. That found nothing with 200 files, and one violation in ten rounds with
1,000, so it is still a weak test. A daemon that neither kept a standby nor replaced its broken interactive route
also passed, presumably because other circuits took over.

The stream campaign ran on its own network and on variants: links of 5 and 8 Mbit/s with 170 to 250 ms and 3% loss,
NAT, 24 homes, a fast direct path, messages of up to 1 MB, and twenty times the requests. SIGTERM was added to its
faults, and `unknown_service`, `unknown_node` and `denied` always counted as violations.

### Violations found

Before 6874b62 there were 40 runs with 5,250 faults for streams, and 5 with 400 for transfers and membership.

| Finding | Found by | Outcome |
|---|---|---|
| **A node hung in an endless loop** | `--wide --seed 7132639` never ended | Polling a circuit for a large message activated another one, which the scheduler then removed instead of the first. Present since 45fa054; fixed by 492722b |
| A home without stored records answered `unknown_service` for `SERVICE.any`, just after its start | 9 streams. The checker excuses any error in those 3 s | Fixed; none since |
| A pull stalled for 4.0 s after its office's outage | The slow network | Fixed by a stall timer; `--continuous` simulates that network |
| A request waited 3.02 s after its home's pause of 15 s | The same, with NAT | Not seen again |
| `ReadModerator` converts an infinite duration to an integer | Daemons built with UBSan | Harmless on x86-64, where the negative result leads to the intended branch |

### Results

| Check | Size | Result |
|---|---|---|
| `vantage-fault-sim --seed 7110000 --count 4000` | 35,867 faults | No violation; longest stall 2.39 s |
| `--anycast --seed 7120000 --count 3000` | 29,147 faults | **7122358:** a stream that opened while its home dropped large packets completed after 5.3 s, instead of failing in 3 |
| `--wide --seed 7130000 --count 3000`, on 492722b | 46,388 faults | **7132723, 7132821:** stalls of 3.35 and 3.84 s. **7131131:** an accepted stream got `unreachable` from a cut of 5.1 s |
| `--lossy-uplink --seed 7140000 --count 2000` | 8,000 faults | No violation; 1.28 s |
| `--continuous --seed 7150000 --count 2000` | 23,173 faults | **7150695, 7151132:** stalls of up to 3.79 and 3.03 s. **7150922:** `unreachable` although a route existed |
| Real daemons, 12 runs | 2,040 faults, 266,154 streams | **One request waited 3.06 s**, and two were reported as late; see below |
| The same overloaded or on one core, without time limits | 480 faults, 618,860 streams | No violation |
| `fault_injection.commands --rounds 30`, seeds 7210 and 7211 | 227 faults, 4,145 transfers, 2,008 joins, 344 revocations | No violation |
| Daemons under ASan and UBSan, with that conversion avoided, without time limits | 437 faults, 408,605 streams, 1,244 transfers | No finding |
| Real daemons again, with the fix of the hang | 614 faults, 393,945 streams, 1,386 transfers | No violation; 2.37 s |

The request of 3.06 s opened 1.6 s after a cut of its office had ended, while relays failed. Some of its neighbours
took 0.12 s and two took 2.5 s, so a busy machine does not explain it. The cause is unknown.

Two streams to `SERVICE.any` failed only after 10 s. Their offices were killed or cut off 0.05 and 0.4 s after they
opened. Probably the daemon had accepted them and its application had not, which the documentation allows and the history
cannot show.

P4 was measured beside pulls and a push, as p99 in round trips of 10 KB requests:

| Route | Three runs | Goodput ratio |
|---|---|---|
| Direct, 40 ms, 2 s buffer | 1.20, 1.17, 1.19 | 0.93 |
| The same on cores with a load average of 100 | 1.49, **1.80**, **1.68** | 0.89-0.91 |
| Relayed, 90 ms | 1.18, 1.17, 1.24 | 0.88-0.90 |
| The same with 1.5% loss per hop | 1.29, 1.30, 1.28; the slowest request 2.44 | 0.82-0.83 |
| Direct, 80 ms, pulls from up to four offices | 1.24, 1.24, 1.25 | 0.82-0.83 |

Overloads were Poisson 10 KB transfers for 12 s on a 10 Mbit/s bottleneck without loss. Lateness is the time of the
slowest refusal beyond the round trip, and its limit is 100 ms.

| Bottleneck | Load; round trip, ms | Lateness in the first second; later, ms | p99 / floor from 1 s | Slowest accepted, s | Served per second |
|---|---|---|---|---|---|
| A home's downlink | 6; 80 | 0; 60 | 1.25, 1.20, 1.20 | 2.0 | 85 |
| The same with 8 servers | 6; 40 | 0; 0 | 1.48, 1.32, 1.47 | 1.7 | 81-85 |
| An office's uplink, 6 homes | 6; 200 | **273**; 39 | 1.12, 1.16, 1.12 | 2.4 | 67-79 |
| An office's downlink, 12 homes that upload | 4; 40 | 0; 0 | 1.43, 1.41, **1.51** | 1.5 | 57-62 |
| The same | 6; 200 | 0; 0 | 1.16, 1.16, 1.20 | 2.5 | 78-80 |
| An office's core, shared with three busy loops; six runs | 4,000 a second; 80 | **428**; 81 | **1.66-5.05** | 1.0 | 400-1,618 |

In three of the last six runs, one to three requests also failed over 3 s after the overload. The two that served
under 500 a second ran while the whole machine was saturated.

### Review of the changed tests

Every edit from 6d83e71 to 6874b62 to the existing fault tests, simulator tests, process tests and checkers was read. No
fault test has a weaker limit, timing, workload or seed, and no test is disabled.

| Change | Assessment |
|---|---|
| `BulkRoutingTest.PushDoesNotTakeTheRoutesOfAPull` | **Weaker:** it looks 1.5 s after the push starts instead of 17 s, before the push's own trials |
| `LoadMonitorTest` | **Weaker:** one recovery gets 7 s instead of 6, and bulk slows in proportion at 16 ms of delay instead of 8 |
| `PeerLoadTest`, `BandwidthForecasterTest`, `TokenBucketModelTest` | Their inputs follow the changed mechanisms |
| `LargeReplyTest.RepliesAreSlowWithoutPreemption` | New; its bound was then lowered from 2 to 1.5 |
| The checker's rule for `SERVICE.any`; the cases `Uploads` and `BesideAnotherOffice` | Stricter |
| `--wide` never drops an endpoint's large packets | It leaves out a known miss of P2, which [guarantees.md](../docs/internals/guarantees.md) lists |

Not checked: more than 30 nodes on this commit, power loss, address changes on real daemons, `ca cancel`, the
proxy and UDP forwards.

## The first check of 0.2.0

A model that wrote none of the code checked streams, transfers and membership from outside, on real daemons,
with its own clients and checkers. It then fixed what it found, so those fixes have had no second reader.
The results are of commit **4ebe508**, on a 32-core machine with a load average of 15 to 30. The scripts are
not in the repository.

### Violations found and fixed

| Finding | Found by | Cause and fix |
|---|---|---|
| `--delete --exclude saves/` deleted `saves` and exited with 0, if the source had a file or symlink of that name | Reading. rsync replaces it too, so comparing with rsync missed it | Replacing an entry of another type ignored the patterns. The entry now fails |
| `--exclude '- saves'` protected nothing | Comparing with rsync | rsync's rule prefix was taken literally |
| A running `put` to `game/data` overwrote 29 of 30 files of a later, acknowledged `put` to `game` | Reading | Only the locks of ancestors were checked. A tree now waits for those inside it, at the cost of one more walk of the destination |
| After an acknowledged `put` to `game`, `get` still refused `game/data` as incomplete | Reading | An interrupted transfer's marker stayed. The commit now removes it |
| `get` exited with 0 after another program had damaged a partial file | 1 of 68 such faults | The file's stamp was taken after the read-back, so it covered a write behind the reader. It is now taken before |
| Streams failed although a route existed (seed 810736) | 6,000 fresh seeds at 214b753 | Only a home's primary office, which was down, sent it another office's new address. All its rendezvous offices now do |
| Refusals at a few requests a second (seeds 812789, 813605, 815018) | The same | The allowance of 4 uploads ran out behind a wait of 60-74 ms. It is now 8 while the wait is under 100 ms |

An allowance of 8 at any wait also passed those seeds, but cost more. With 19 clients that upload at four
times a link's rate, the slowest outcome was 2.81 s with 4, 3.47 s with 8, and 2.85 s with the chosen rule
(median of five seeds). p99 / floor in seconds 1-4 was 11, 21 and 14.

### Results

| Check | Size | Result |
|---|---|---|
| `vantage-fault-sim --seed 930000 --count 6000` | 53,702 faults, 714,137 streams | Longest stall 2.71 s. **Seed 931151:** two streams of a client that dropped large packets were still open after 3.3 and 3.6 s |
| `--anycast --seed 936000 --count 2000` | 19,474 faults, 242,509 streams | **Seed 936052:** a stall of 3.06 s, after two offices moved and a third crashed |
| `--lossy-uplink --seed 938000 --count 1000` | 4,000 faults, 135,966 streams | No violation; 1.30 s |
| `fault_injection`, seed 931, and 932 with `--anycast` | 400 faults, 63,799 streams | No violation; 1.62 and 2.31 s |
| `fault_injection.commands --rounds 36 --seed 933` | 124 faults, 2,071 transfers, 1,178 joins, 201 revocations | No violation |
| Streams to `SERVICE.any` and to named offices, two of three of which at a time are killed, paused, cut off or restarted gracefully | 110 faults, 21,513 requests | No wrong byte, second delivery, wrong `peer_may_have_data` or late error |
| Messages of 1 byte to 2.5 MB on one connection, which changes priorities, under the same faults of relays | 129 faults, 8,869 messages | None failed; longest stall 1.23 s |
| Random trees with `--delete` and `--exclude`, against rsync | 459 transfers | Nothing lost that rsync kept; equal trees after every exit code 0 |
| Deltas with killed commands and daemons, changes during the transfer, writes through `mmap` or with restored times, and damaged destinations | 839 transfers | Every exit code 0 matched one version; every repeat succeeded |
| Three concurrent uploads to nested paths | 270 transfers | Always one acknowledged version. One failed with "No such file or directory" |
| Upgrading one and three offices from 0.1.0, with tokens, a revocation and four damaged partial transfers; `ca cancel` with one and two offices; revoking and retiring an office; old, empty and damaged disks | 128 checks | One failed: **a sole office restored from a backup honours a token cancelled since.** No other node stores that, so it is documented as a limit |

All settings were the defaults, except in one run to `SERVICE.any`. There one office had `max_streams = 2` and
another no server, to make streams move. 76 of its refusals took over 340 ms. In two such runs on earlier
commits, every slow refusal overlapped an office's fault.

Overloads were Poisson 10 KB transfers for 12 s on a 10 Mbit/s bottleneck without loss. Each cell has three
runs. Bold values miss a limit.

| Bottleneck | Load; round trip, ms | Slowest refusal, ms | p99 / floor from 2 s | Slowest accepted, s |
|---|---|---|---|---|
| A home's downlink | 6; 80. 4; 200. 4; 200 | 132, 260, 255 | **1.54**, 1.27, 1.22 | 2.2, 2.0, 1.8 |
| The same with 8 servers | 6; 40. 2; 200. 6; 40 | 22, 5, 5 | 1.47, 1.14, 1.46 | 1.6, 0.9, 1.6 |
| An office's uplink, 6 homes | 6; 200. 2; 200. 2; 80 | **540**, 235, 102 | 1.27, 1.14, 1.21 | 2.5, 1.6, 0.7 |
| An office's downlink, 12 homes that upload | 6; 200. 2; 200. 4; 40 | 23, 8, 3 | **3.69**, **2.10**, **5.14** | **3.4**, 2.0, 2.1 |

At 214b753, both sixfold overloads of an uplink had late refusals too: 142 and 11.

### Planted faults

The stream checker reported all 52 planted faults and no other request. Servers flipped bits, truncated
replies and paused for 3.2 s; edited records showed second deliveries, unsafe retries and late refusals. The
transfer checkers reported 27 of 27 deleted files and 32 of 32 altered ones, and the check of nested uploads
failed 6 times on the code before its fix. The membership checks failed when `ca revoke` and `ca cancel` were
skipped.

### Not fixed, and not checked

- Seed 936052 above, and the three false refusals of seed 703279.
- Seed 931151 was fixed afterwards: its streams waited behind a window of lost packets, sent no frame, and so
  had no verification deadline. With that fix, 3,000 seeds from 950000 gave one false refusal (950711), and
  600 `--anycast` seeds from 960000 one stall of 3.19 s (960200). Both also occur without it.
  In 960200 the direct circuit counts as working for 3 s after the office changes its address.
- A stream that was opened while its peer was down, and sent nothing, can fail with `outcome_unknown`. Its
  `peer_may_have_data` is correctly false, but the name and message suggest otherwise.
- One transfer exited with 2 instead of 1 when its own daemon was killed as it started.
- Later work on the items above: [the stalls](late_peer_failover.md) are fixed, and so are the false refusals,
  which came from the limit on uploads. A stream that never left now restarts, and the checker rejects
  `outcome_unknown` without sent data. Exit code 2 did not recur in 1,796 transfers whose daemon was killed
  within 40 ms. The probable cause is the test cluster, which truncated the configuration file at each restart.
- Not checked: P4, CPU overload, more than 13 live nodes, power loss, file systems other than ext4, the HTTP
  proxy and UDP forwards.

### Older figures

These were in `docs/guarantees.md`. Earlier in the work on 0.2.0, the campaign for transfers and membership
ran longer. Seeds 21 to 24 ran 560 rounds with 1,926 faults, and violated no property:

| Command | Run | Succeeded |
|---|---|---|
| `get` | 18,668 | 15,268 |
| `put` | 10,388 | 8,854 |
| `join`, including those that must be refused | 18,774 | 7,659 |
| `ca revoke` | 3,322 | 2,996 |
| Reads by members, before and after their revocation | 79,760 | 9,843 |

The rest is of 0.1.0.

| Run | Faults | Streams | Verified | Missed limits |
|---|---|---|---|---|
| 20,000 simulated seeds | 179,327 | 2,377,512 | 217 GB | None. The longest stall was 2.2 s; 99% of the seeds stayed under 1.3 s |
| Real daemons on the emulator, 3 runs | 300 | 50,618 | 3.7 GB | None; the longest stall was 2.2 s |
| 6,040 real daemons, 2 [mass failures](../docs/internals/scale.md) | | 35,939 | 8.3 GB | None. Nothing with a route failed; the slowest request took 1.7 s and the longest bulk stall 1.6 s |
| 6,040 real daemons, [three regimes](../docs/internals/scale.md), no fault | | 33,293 | 0.2 GB | None; the longest stall of 7,400 pulls was 1.3 s |
| 13 fuzzers, 10 minutes each | | | | No finding |

On real processes without loss, p99 was 1.30 round trips on `bufferbloat`, 1.18 on `detour`, 1.15 on
`head_of_line` and 1.04 on `long_haul`. P4 was missed in 42 of 200 generated meshes (seeds 9001-9200):

| Requests | Meshes over the limit | By more than 10% | Worst |
|---|---|---|---|
| Without loss | 31 | 10 | 3.6 round trips, against 1.8 |
| With loss, against the limit plus one round trip | 21 | 11 | 8.2, against 2.5 |

## The checks of 0.1.0

A model that wrote none of the transport, congestion or routing code checked the promises from outside,
on real daemons under the emulator, with its own clients and checker and with default settings. The
results are of commit **9a76098** unless another is named. The scripts are not in the repository.

### Method

Both ends of each stream record its byte count, checksum, times of progress, commit and ending, on the
monotonic clock. A separate program regenerates the bytes and compares the records with the fault log.

| Mesh | Nodes | Load |
|---|---|---|
| Small | A serving office, three relays, and two homes at 10/20 Mbit/s | Through a forward each home runs 10 requests a second, a pull, a push, a slow reader and a stream that is silent for 9 s. Through the Python library it runs 8 a second, with early data and a commit |
| Wide | A serving office, 12 relays, and 24 homes at 5/10 Mbit/s | The same at 2 requests a second, with the forward's part on six homes |

Routes have 50-240 ms and 0.5-3% loss per path, and one home is behind NAT. In two of the seven fault
runs the relays are homes. In three, 260 more members join and stop first, for the limits of a large mesh.

A proxy planted flipped bits, truncations, repeated requests, resets, 3.1 s pauses and hangs. The
checker reported all 71, and no other stream. It also reported records edited to show an early commit,
a wrong `peer_may_have_data`, a late error on a new and on an open stream, a refusal that is late, early,
unsafe, missing or after the overload, and slow accepted requests.

### Results

| Promise | Run | Result |
|---|---|---|
| P1: intact bytes, no false end of file, no early commit | The next two rows: 50,658 streams, 6.0 GB, 24,199 commits | No violation |
| P2: relay failure | 54 kills, SIGTERMs, pauses, cuts in one or both directions and 600-byte MTUs, of the busiest one to nine relays | No stream failed; longest gap 1.16 s |
| P2: endpoint failure | 42 such faults of up to 15 s, and restarts with an old or empty disk | No hang, and no failure outside an outage and its next 3 s. Streams resumed within 1.59 s. New ones failed within 2.91 s, open ones within 10.6 s |
| P2 during an overload | Four kills and pauses of relays at twice the downlink's rate | Longest gap 1.14 s; only refused streams failed |
| P3: at most once, safe retries | The same streams; and 25 requests' datagrams, replayed as 6,644 | No second delivery or wrong `peer_may_have_data` |
| P4 | [Below](#p4) | Holds with CPU to spare: p99 of 1.18-1.36 round trips without loss |
| P5 | [Below](#p5) | All 47,584 refusals were on time. **Accepted requests exceed 1.5 times their floor in 3 of 16 runs** |
| A burst is not refused | Six bursts of 200 requests on 10 Mbit/s, to one and to eight servers | None refused |
| UDP forwards: intact, at most once | 5,241 datagrams across 11 faults | No violation; they resumed within 1.74 s |
| `get` and `put` resume | Two trees across 8 faults | Both exited with 0 and compared equal |

Replays came from another member's address: at once, after the links and then the sessions had
expired, and after the receiver restarted with its own, an old and an empty disk. As a control, one
first flight was dropped and its sender killed. Its first replay delivered it, so replays reach the
session layer.

### P4

p99 in round trips of 200 B requests with 10 KB replies, from a C++ client with a thread per stream.
Each home has a pull and a push. One run per cell, of 450-2,700 loaded requests, on reserved cores. The
last column shares its cores with other work, at a load average of 25-34 on 32 cores.

| Route, without loss | Unloaded | Loaded | Pull, push (Mbit/s) | Loaded, on shared cores |
|---|---|---|---|---|
| An office relays, 90 ms | 1.13 | 1.18 | 15 of 20, 9.0 of 10 | 1.40 |
| A home of 30 Mbit/s relays, 90 ms | 1.15 | 1.35 | 16 of 20, 9.0 of 10 | 1.42 |
| Direct, 40 ms, 2 s buffer | 1.29 | 1.36 | 40 of 50, 8.8 of 10 | **2.69** |
| Direct, 80 ms, pulls from four offices | 1.29 | 1.33 | 7.5 of 10, 4.4 of 5 | 1.50 |
| Direct, 200 ms, 5 Mbit/s | Not run | Not run | 4.0 of 5, 4.6 of 5 (shared cores) | 1.24 |

With 0.5% loss per hop the first route gave 1.38 on shared cores, and no request exceeded the 2.5 round
trips that P4 allows after a loss. The requests themselves take 0.6-4 Mbit/s of those downlinks.

- In the run that gave 2.69, every request over 1.5 began in a second in which a daemon spent over 150 ms
  in the run queue (`/proc/PID/schedstat`). The emulator's timing error was 0.28 ms at p99, so that check
  does not find this. P4 does depend on spare CPU, as [guarantees.md](../docs/internals/guarantees.md) says.
- P4 also needs the requests to be a small part of the link. At 70% of an uplink with 1% loss they queue
  behind each other: p99 is 2.4-2.7 round trips, and nothing is refused.

#### Why the first check measured 1.51-1.86

Its Python client, which shares an event loop with the bulk streams, ran beside the C++ client on the
same daemons, on the relayed route without loss.

| Build | Cores | Unloaded: Python, C++ | Loaded: Python, C++ |
|---|---|---|---|
| 3c84651, that of the first check | Shared, load average 40 | 1.22, 1.21 | 1.96, 1.61 |
| 3c84651 | Reserved | 1.15, 1.22 | 1.63, 1.43 |
| 8d74212 | Shared, load average 40 | 1.24, 1.23 | 1.64, 1.53 |
| e100770 | Reserved | 1.21, 1.23 | 1.34, 1.31 |

- **The daemons waited for a CPU.** In one run on shared cores, p99 was 1.22 in the seconds in which
  no daemon spent 50 ms in the run queue (`/proc/PID/schedstat`), 1.27 up to 150 ms, and 1.47 above.
  Two separate meshes, of different builds, had their worst seconds at the same time.
- **The client added 0.03-0.35** under load, and nothing without.
- Neither check for a busy host finds this: the unloaded control stays at 1.2, and the emulator's
  timing error was 0.23-0.26 ms at p99 in runs that measured 1.9-2.95. The worst run had 3.72.

### P5

Poisson 10 KB transfers for 15 s at twice a 10 Mbit/s bottleneck, on a 90 ms route without loss, on
reserved cores. The limits are a round trip plus 100 ms for a refusal (190 ms), and 1.5 times the floor
for the p99 of accepted requests after the first 2 s (147 ms).

| Bottleneck | Runs | Slowest refusal, ms | Accepted p99, ms | Accepted per second | Slowest of the onset, s |
|---|---|---|---|---|---|
| `max_streams = 12` | 1 | 99 | 99 | 121 | 0.1 |
| A home's downlink, one server | 3 | 153-162 | 124-131 | 93 | 0.5-1.0 |
| The same through a relay | 1 | 160 | 114 | 86 | 0.5 |
| The same, direct at 250 ms (limits 350, 387) | 1 | 306 | 298 | 91 | 0.6 |
| A home's downlink, eight servers | 3 | 5-11 | 112-116 | 83 | 0.8 |
| The same at four times the rate and 200 ms (300, 312) | 1 | 8 | **438** | 66 | 1.7 |
| A home's uplink | 1 | 2 | 121 | 98 | 0.5 |
| An office's uplink, four homes | 1 | 127 | 125 | 97 | 0.6 |
| An office's downlink, 12 homes that upload | 3 | 2-29 | 129, 131, **162** | 49 | 1.1-1.5 |
| The same at four times the rate and 200 ms (300, 312) | 1 | 4 | **477** | 65 | 2.3 |

Refusals stopped within 3.5 s of the overload's end, and in the last row within 3.8 s. Three runs at 70%
of an office's uplink with 1% loss had none.

### Violations found in earlier commits

| Finding | Cause | Fixed by |
|---|---|---|
| An overload of a home's downlink through a relay stalled up to 443 requests for 3-5.4 s, in 3 of 4 runs | A retransmission storm: the interactive window needed an RTT sample that timeouts prevented | 0d086d5 |
| The same overload moved the session from a 91 ms to a 240 ms route, where it stayed | Routing blamed the relay for the wait at the session's own downlink | 7400e49 |
| After an office's outage of 5-6 s, requests stalled for up to 4.9 s and others were refused | The other home won the race as a relay and carried the backlog at 0.5 Mbit/s, beside a working direct circuit. It first looked like a NAT problem | b1109e0 |
| After 1 of 21 pauses of a home for 14 s, its 250 waiting requests stalled for up to 3.7 s (e100770). The 18 such pauses checked since the fix gave at most 1.7 s | [The burst went through a narrow home relay](mass_failure.md#the-stall-after-a-pause) | f9d3f0a |
| With eight servers on one downlink, 1,754 of 2,394 refusals were late and the accepted p99 was 1.9 s. With 12 uploading homes it was 3.8 s, and 36 streams stalled for over 3 s (dc37f04) | No sender saw the whole overload, and refusals waited in the downlink's queue | a633143 |
| With one server, the first 60-160 refusals were late by up to 89 ms: in 3 of 3 runs at 250 ms, and at times at 90 ms (1beabde) | The server's own backlog had filled the downlink's queue ahead of them | 253f134, 9a76098 |
| At 70% of an uplink, 2 of 6 runs refused 40% or more of the requests until the load ended (0a15d07, d4c0339) | A Poisson burst began an overload at too low a capacity | Less frequent since 253f134; it still occurs in simulation |

### Sanitizers

The test suite runs no daemon under a sanitizer, so this was done once. ThreadSanitizer at f8ee22e covered
most process tests, and 30 homes that reconnected four times under load. AddressSanitizer and UBSan at
ceed1e1 covered the same, 33 faults and two overloads. The only finding was a dangling view in `doctor`,
fixed by 0a15d07.

### Review of the changed tests and promises

From 2a740c7 to 9a76098, no fault or overload test has a weaker limit, timing, workload or seed, and none
is disabled. The five promises have the same wording.

| Change | Assessment |
|---|---|
| `SharedDownlinkOverloadTest` | Stricter: 1.5 times the floor instead of 1.5 s, a limit on refusals, and the history checker. It still allows 4 s of onset and a third of the link |
| The overload tests run seeds 1 to 4 | Stricter; seed 1 is the earlier one |
| The new cases `Uploads` and `CpuOverloadTest` | They allow twice the floor, so they hold less than the documented 1.5 |
| `OverloadDetectorTest.SmallBacklogThatLastsBehindLongNetworkQueueIsRefused` | Removed with the trigger that it tested; the first row covers its purpose |
| `EgressSchedulerTest.UrgentBacklogStarvesBulkButNotInteractivePackets` | Replaced, because bulk now keeps a share |
| P2 has a new note that a slow or lossy relay has not failed | It documents a limit outside P2's crash, pause and cut |
| The benchmark sets `net.ipv4.tcp_notsent_lowat` on Vantage's servers | The package sets it too. Results with hundreds of pulls per office depend on it, and `doctor` warns without it |

The check of 5829048 to 318e32d found none weakened either, and three limits restored that had once
been relaxed.

### Not checked

More than 37 live nodes, so also CPU overload and a mass failure at full size; a relay that replays a
setup under its own link keys; key rotation; address changes; power loss; clock steps and suspend; IPv6
and the C++ library under faults; the packages.
