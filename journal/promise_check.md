# Promise check

A model that wrote none of the transport, congestion or routing code checked the promises from outside,
on real daemons under the emulator, with its own clients and checker and with default settings. The
results are of commit **9a76098** unless another is named. The scripts are not in the repository.

## Method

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

## Results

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

## P4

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
  does not find this. P4 does depend on spare CPU, as [guarantees.md](../docs/guarantees.md) says.
- P4 also needs the requests to be a small part of the link. At 70% of an uplink with 1% loss they queue
  behind each other: p99 is 2.4-2.7 round trips, and nothing is refused.

### Why the first check measured 1.51-1.86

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

## P5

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

## Violations found in earlier commits

| Finding | Cause | Fixed by |
|---|---|---|
| An overload of a home's downlink through a relay stalled up to 443 requests for 3-5.4 s, in 3 of 4 runs | A retransmission storm: the interactive window needed an RTT sample that timeouts prevented | 0d086d5 |
| The same overload moved the session from a 91 ms to a 240 ms route, where it stayed | Routing blamed the relay for the wait at the session's own downlink | 7400e49 |
| After an office's outage of 5-6 s, requests stalled for up to 4.9 s and others were refused | The other home won the race as a relay and carried the backlog at 0.5 Mbit/s, beside a working direct circuit. It first looked like a NAT problem | b1109e0 |
| After 1 of 21 pauses of a home for 14 s, its 250 waiting requests stalled for up to 3.7 s (e100770). The 18 such pauses checked since the fix gave at most 1.7 s | [The burst went through a narrow home relay](mass_failure.md#the-stall-after-a-pause) | f9d3f0a |
| With eight servers on one downlink, 1,754 of 2,394 refusals were late and the accepted p99 was 1.9 s. With 12 uploading homes it was 3.8 s, and 36 streams stalled for over 3 s (dc37f04) | No sender saw the whole overload, and refusals waited in the downlink's queue | a633143 |
| With one server, the first 60-160 refusals were late by up to 89 ms: in 3 of 3 runs at 250 ms, and at times at 90 ms (1beabde) | The server's own backlog had filled the downlink's queue ahead of them | 253f134, 9a76098 |
| At 70% of an uplink, 2 of 6 runs refused 40% or more of the requests until the load ended (0a15d07, d4c0339) | A Poisson burst began an overload at too low a capacity | Less frequent since 253f134; it still occurs in simulation |

## Sanitizers

The test suite runs no daemon under a sanitizer, so this was done once. ThreadSanitizer at f8ee22e covered
most process tests, and 30 homes that reconnected four times under load. AddressSanitizer and UBSan at
ceed1e1 covered the same, 33 faults and two overloads. The only finding was a dangling view in `doctor`,
fixed by 0a15d07.

## Review of the changed tests and promises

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

## Not checked

More than 37 live nodes, so also CPU overload and a mass failure at full size; a relay that replays a
setup under its own link keys; key rotation; address changes; power loss; clock steps and suspend; IPv6
and the C++ library under faults; the packages.
