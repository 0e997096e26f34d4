# Promise check

A model that wrote none of the code checked the promises from outside, on real daemons under the
emulator, with its own clients and checker and with default settings. The results are of commit
**318e32d** unless another is named. The scripts are not in the repository.

## Method

Both ends of each stream record its byte count, checksum, times of progress, commit and ending, on the
monotonic clock. A separate program regenerates the bytes and compares the records with the fault log.

The mesh is a serving office, three relay offices and two homes at 10/20 Mbit/s, one behind NAT. Routes
have 70-240 ms and 0.5-3% loss per path. Through a forward each home runs 10 requests a second, a
pull, a push, a slow reader and a stream that is silent for 9 s. Through the Python library it runs 8
requests a second with early data and a commit. In half of the fault runs 260 more members join and
stop first, for the limits of a large mesh.

A proxy planted flipped bits, truncations, repeated requests, resets, 3.1 s pauses and hangs. The
checker reported all 77, and no other stream. It also reported records edited to show an
early commit, a wrong `peer_may_have_data`, and a late error on a new and on an open stream.

## Results

| Promise | Run | Result |
|---|---|---|
| P1: intact bytes, no false end of file, no early commit | The next two rows: 33,679 streams, 3.7 GB, 11,473 commits | No violation |
| P2: relay failure | 36 kills, SIGTERMs, pauses, cuts in one or both directions and 600-byte MTUs, of the busiest one to three relays | No stream failed; longest gap 0.74 s |
| P2: endpoint failure | 46 such faults of up to 15 s, and restarts with an old or empty disk | No hang, and no failure outside an outage and its next 3 s. Streams resumed within 2.03 s. New ones failed within 2.92 s, open ones within 10.6 s |
| P3: at most once, safe retries | The same streams; and 24 requests' datagrams, replayed as 7,096 | No second delivery or wrong `peer_may_have_data` |
| P4 | [Below](#p4) | p99 of 1.18-1.19 round trips without loss, 1.28 with it |
| P5 | [Below](#p5) | Holds, but for **late refusals at an onset, and several servers on one downlink** |
| Interface, `get`, `put`, stalled readers | The earlier check's scripts, at e100770 | 184 of 185 pass. The other expects a request sent just before a killed peer starts again to succeed, and it is reset, as before |

Replays came from another member's address: at once, after the links and then the sessions had
expired, and after the receiver restarted with its own, an old and an empty disk. As a control, one
first flight was dropped and its sender killed. Its first replay delivered it, so replays reach the
session layer.

## P4

p99 in round trips of 200 B requests with 10 KB replies, from a C++ client with a thread per stream,
on reserved cores. Each home has a pull and a push. One run each, of 2,000-3,600 loaded requests.

| Route | Loss | Unloaded | Loaded | Slowest | Pull, push (Mbit/s) |
|---|---|---|---|---|---|
| Relay, 90 ms | None | 1.14 | 1.18 | 1.38 | 15 of 20, 9.0 of 10 |
| Relay, 90 ms | 0.5% per hop | 1.16 | 1.28 | 2.21 | 14 of 20, 8.8 of 10 |
| Direct, 40 ms, 2 s buffer | None | 1.14 | 1.19 | 1.23 | 42 of 50, 8.9 of 10 |

The requests themselves take 2.4 and 4 Mbit/s of those downlinks. The client cannot see which request
lost a packet, but none exceeded the 2.5 round trips that P4 allows such a request.

### Why the earlier check measured 1.51-1.86

Its Python client, which shares an event loop with the bulk streams, ran beside the C++ client on the
same daemons, on the relayed route without loss.

| Build | Cores | Unloaded: Python, C++ | Loaded: Python, C++ |
|---|---|---|---|
| 3c84651, that of the earlier check | Shared, load average 40 | 1.22, 1.21 | 1.96, 1.61 |
| 3c84651 | Reserved | 1.15, 1.22 | 1.63, 1.43 |
| 8d74212 | Shared, load average 40 | 1.24, 1.23 | 1.64, 1.53 |
| e100770 | Reserved | 1.21, 1.23 | 1.34, 1.31 |

- **The daemons waited for a CPU.** In one run on shared cores, p99 was 1.22 in the seconds in which
  no daemon spent 50 ms in the run queue (`/proc/PID/schedstat`), 1.27 up to 150 ms, and 1.47 above.
  Two separate meshes, of different builds, had their worst seconds at the same time.
- **The client added 0.03-0.35** under load, and nothing without.
- Neither check for a busy host finds this: the unloaded control stays at 1.2, and the emulator's
  timing error was 0.23-0.26 ms at p99 in runs that measured 1.9-2.95. The worst run had 3.72.

So P4 does depend on spare CPU, as [guarantees.md](../docs/guarantees.md) says.

## P5

Poisson 10 KB requests at 250 a second for 15 s, which is twice a 10 Mbit/s link, on a 90 ms route
without loss. Reserved cores, one run each. The limits are 190 ms for a refusal, and 147 ms for an
accepted request after the first 2 s.

| Bottleneck | Refusals: late, of all | Slowest refusal | Accepted, p99 | Slowest of the onset |
|---|---|---|---|---|
| `max_streams = 12` | 0 of 2,004 | 109 ms | 108 ms | 109 ms |
| Uplink, four homes | 0 of 2,283 | 126 ms | 125 ms | 611 ms |
| Downlink, through a relay | 0 of 2,336 | 144 ms | 114 ms | 660 ms |
| Downlink, direct | **54 of 2,356** | **257 ms** | 120 ms | 988 ms |
| Downlink, four servers | **412 of 2,608** | **396 ms** | **315 ms** | 2,484 ms |

The direct case's late refusals were all in the first second; two such runs of earlier commits had none.
In every run the refusals stopped within 3 s of the overload's end.

## Violations found in earlier commits

| Finding | Cause | Fixed by |
|---|---|---|
| An overload of a home's downlink through a relay stalled up to 443 requests for 3-5.4 s, in 3 of 4 runs | A retransmission storm: the interactive window needed an RTT sample that timeouts prevented | 0d086d5 |
| The same overload moved the session from a 91 ms to a 240 ms route, where it stayed | Routing blamed the relay for the wait at the session's own downlink | 7400e49 |
| After an office's outage of 5-6 s, requests stalled for up to 4.9 s and others were refused | The other home won the race as a relay and carried the backlog at 0.5 Mbit/s, beside a working direct circuit. It first looked like a NAT problem | b1109e0 |

**Explained [later](mass_failure.md#the-stall-after-a-pause):** after a home was paused for 14 s, its 250 waiting requests stalled for up to 3.7 s.
Some were refused, and two met the next outage and failed after 13.2 s. This was 1 of 21 such pauses at
e100770, at a load average of 77 on 32 cores, and happened once before (4.8 s). The one such pause at
318e32d gave 1.3 s. The other 113 faults at e100770 gave no violation.

## Review of the changed fault tests

From 5829048 to 318e32d, in `tests/faults`, `tests/process` and the checker, simulation and injection
tools, no limit, timing, workload or seed became weaker, and no test was removed. Two tests moved
unchanged to `LargeMeshTest`. The regression seeds only grew, random runs now also cut direct paths,
and `resume_time` now also covers a stream that might have failed but survived.

| Limit once relaxed | Now |
|---|---|
| 16 s more for a silent stream in a large mesh | Restored: `keepalive_margin` is gone |
| A new stream on a route that drops large packets | Restored: that fault is recorded as a cut. Real daemons meet the 3 s too |
| 1 s for the first refusals | Restored in the tests: a round trip plus 100 ms for every refusal. Real daemons can still miss it, as above |

The new `SharedDownlinkOverloadTest` holds less than P5. It allows a p99 of 1.5 s, has no limit on the
time of a refusal, and does not run the history checker. Outside the fault tests, two cases of
`OverloadDetectorTest` went with the detector that they tested (2d798d4).

## Not checked

More than six live nodes, so also CPU overload and mass failure; a relay that replays a setup under
its own link keys; key rotation; address changes; power loss; clock steps and suspend; IPv6; UDP
forwards; the C++ library; `./dev` and the packages.
