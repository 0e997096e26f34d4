# Promise check

A model that had not written the code checked the promises from outside, on real daemons. It used
its own clients, servers and checker, and only documented commands and keys. It then wrote the fixes
below, so those have had no second check. The scripts are not in the repository.

## Method

Each message is a known pseudo-random sequence that ends only with an end of file. Both ends record
bytes, gaps and how the connection ended, and a separate program compares the records with the fault
log. The mesh is one serving office, two relays and two homes. Each home runs requests, a pull, a
push, a slow reader and a slow writer. It runs on loopback with the direct path blocked, and on the
emulator at 90-240 ms and 0.5-3% loss per path, with one home behind NAT.

A proxy planted flipped bits, truncations, repeated requests, resets and 3.3 s pauses. The checker
reported all five kinds.

## Results on commit 3c84651

| Promise | Run | Result |
|---|---|---|
| P1: intact bytes, no false end of file | The next two rows: 82,970 streams, 86.0 GB, 60 faults | No violation |
| P2: relay failure | 41,855 streams; 28 kills, SIGTERMs, pauses and cuts in one or both directions | No stream failed; longest gap 1.06 s |
| P2: endpoint failure | 41,115 streams; 32 such faults and restarts with an old or empty state directory | 11,686 resets, each on a stream that overlapped an outage or its recovery time; no hang; longest gap after an outage 2.09 s |
| P1 commits, P3, safe retries | 14,580 library streams, 16 faults, 16,800 replayed datagrams | No second delivery, false commit or wrong `peer_may_have_data` |
| P4 | 257 requests without loss, beside a pull and a push on each home; 90 ms | p50 1.14, p99 1.51 round trips; pulls about 14 of 20 Mbit/s, pushes 8 of 10. **Not shown to hold** |
| P5 | `max_streams = 50`; 1,024 descriptors; 300 readers stalled for 70 s | Refusals in 0.4 ms; open streams unaffected; every stalled reply complete |
| `get`, `put` | 3,001 files, 1.1 GB; 12 kills of the command or a daemon | No partial file visible; reruns identical to the source |
| Interface | 138 checks of commands, keys, names, exit codes and errors; 4.4 GB each way; 10,000 connections at once | All pass |

- Two earlier P4 runs gave 1.54 and 1.86. The p99 is the third-slowest request, the client shares a
  Python event loop with the bulk streams, and the host was busy. The cause was not isolated.
- The checker flagged one new stream that failed after 10 s instead of 3 s. It had reached the
  server while the cut was being installed, so the limit for open streams applied.
- A request sent just before a killed peer starts again fails with `outcome_unknown`, as P3 requires.
- Four inputs that the first run tried are refused by design and no longer count as failures: port 0,
  a proxy name without `.vantage`, `--json` before the command, and `ping` of the node itself.

## Violations found in earlier commits

| Finding | Cause and fix | Test |
|---|---|---|
| 56% of requests were refused for 3 minutes on a busy host, beside 460 Mbit/s of bulk | An overload lasted as long as the delay did, whatever caused it. It now ends if the delay stays at the lowest limit, and starts only when the backlog itself persists. Alone, this left 22% refused | `OverloadDetectorTest` |
| One slow home made its office refuse other homes | That home's backlog counted as an overload of the uplink. The uplink's detector now needs a measured capacity that interactive data fills to a fifth. With both fixes, none was refused | `OverloadTest.OverloadedRouteToOnePeerCausesNoRefusalForAnother` |
| In a large mesh, a node found no route for 4.6 s after its links returned (simulator) | Races without candidates had spent the race budget. A wrong guess, stale link measurements, changed nothing | `RandomFaultsTest`, seed 176 |
| A stream to the node's own service failed with `unreachable` | Added `LoopbackSession` | `test_forward_reaches_a_service_of_its_own_node` |
| Allow lists and `ca revoke` rejected `NODE.vantage` | One parser for node names | `name_test.cc`, `test_operation.py` |

The host's load differed between the runs behind those percentages.

Seen before the last run, with about 30 to 90 runnable threads on 20 cores, and not fixed: requests
took up to 3.8 s to resume after an endpoint's outage; the backlog from an outage caused refusals for
up to 5 s after it; and 11 new streams failed after up to 4.0 s instead of 3 s.

## Not checked

Meshes of more than five nodes, so also the large-mesh timers; P4 with loss; power loss; clock steps
and suspend; key rotation; IPv6; UDP forwards; the C++ library; `./dev` and the packages. Replayed
datagrams were sent from outside the mesh, so they test the link layer, not a relay that replays a
setup.
