# The packets and wake-ups of a home

## Problem

In a release of 20 MB, [a home handled 56,000 packets](where_the_time_goes.md), twice what its bytes need, and nearly each cost a wake-up. The goal was a third of its CPU time.

We classified every datagram in the simulator, by parsing its plaintext, and every wake-up by its first timer. The counts do not depend on the machine's load.
They are per home, for `consumer_release` with 20 MB at a scale of 0.05 (300 homes, 2 offices, seed 1), from the start of the release for 15 s.

| Sent to other homes | At b1dd1478 | After changes 1 to 8 |
|---|---|---|
| Pieces, requests and `HAVE` | 13,950 | 14,040 |
| Acknowledgments of bulk | 2,410 | 1,350 |
| Credit; its acknowledgments and those of probes; copies of both | 477; 419; 677 | 250; 235; 92 |
| Link probes after an overdue report; bare reports | 453; 666 | 74; 135 |
| Jitter probes; MTU probes | 466; 103 | About 450, none waking; 104 |
| Circuit probes and their copies | 252 | 184 |
| Record queries and replies, hellos, messages | 366 | 255 |
| **All packets, both directions, offices included** | **44,170** | **37,090** |
| Received packets that wake the daemon | 7,130 | 1,880 |
| Wake-ups by timers | 13,160 | 5,740 |
| Packets of an office, both directions | 517,000 | 397,000 |

The data alone is 28,600 packets. Short packets and an undiscovered MTU, which we had suspected, were under 2%, and requests and `HAVE` 1.5%.

## Changes

The gains by themselves come from a smaller release, of 122 homes and 10 offices, or from the rows above that only one change affects.

| | Change | By itself, per home |
|---|---|---|
| 1 | A credit update for each quarter of the window instead of each sixteenth, without copies while the sender has three round trips of credit | 900 fewer packets each way |
| 2 | A link's deadline counts from the oldest packet that asked for a prompt report. It had counted from any unreported one | 380 fewer probes, and as many reports |
| 3 | An acknowledgment of bulk alone goes to the bulk socket also off the `BatchGrid`. A copy on a direct route asks for no report | 2,300 fewer waking packets |
| 4 | A swarm's session prefers the direct path to a faster relay, and closes 2 s after its last stream | With 8: record lookups fell from 84 to 18, and the probes that reach or leave an office from 95,000 to 37,000 |
| 5 | `SendTick`: a home that serves a swarm releases bulk every 2 to 4 ms | Timer wake-ups 9,360 to 6,700 at 2 ms and 5,850 at 4 ms |
| 6 | Such a home asks for an acknowledgment every 60 ms | About 2,100 fewer packets, both directions |
| 7 | Jitter probes go to the bulk socket, from a lazy timer | 250 to 450 fewer wake-ups at each end |
| 8 | Routine probes of a session with only pinned bulk have no copies | See 4 |
| 9 | A turn may overdraw the uplink's budget by one tick | Sends of bulk 5,800 to 3,300. The median copy takes 0.2 s longer, of 10.3 |
| 10 | A stream of pieces has a window of 2 MiB | 12 homes, 16 MB: waking packets 1,510 to 750 |

The full-size profile also showed route search as the largest part of a home's user time. In the simulator, with 40 offices, it had three parts, whose gains were not timed:

| Part | Share of the simulator's time | Change |
|---|---|---|
| `SERVICE.any` enumerated the routes to every office each second, because under load the link map always changes | 4.3% | The costs last a quarter of the time since the last fault, up to 20 s |
| Each session to a source enumerated and ranked routes again and again, at first every 200 ms | Part of 8.2% | Not while its direct path works |
| Each candidate's cost computed all metrics of its first link twice | 3.4% | `LinkSummary` |

## The length of a turn

A request waits behind a turn in the modem, so a turn trades latency for CPU time. One seed each, with `--timing-error-us 50 --wakeup-us 100`:

| Variant | Timer wake-ups | Wired lookups: p99 / floor; p95 above the floor | The same for `release_day` with 14 MB |
|---|---|---|---|
| 1 ms | 9,360 | 1.26; 4.7 ms | 1.28-1.53; 6.2-6.5 ms |
| 2 ms, links interleaved | 7,360 | 1.25; 4.8 ms | 1.33-1.36; 6.8-7.1 ms |
| 2 ms, one link at a time | 6,700 | 1.26; 5.4 ms | 1.30-1.35; 6.9-7.0 ms |
| 4 ms, one link at a time | 5,850 | 1.29; 6.4 ms | 1.36-1.38; 7.6-7.8 ms |
| The whole `BatchGrid`, sending every 1 ms | 6,590 | 1.54 | 1.30-1.46 |
| The whole `BatchGrid`, every 2 ms, without jitter probes | 5,190 | 1.37 | 1.36-1.48 |

The tick is therefore an eleventh of the round trip to the nearest office, which leaves the homes at 20 ms as they were. On seeds 21 to 23, `release_day` gives 1.33-1.36
against 1.33-1.37, and the last home 1.22-1.25 against 1.25-1.26. `bufferbloat`, `head_of_line`, `slow_link`, `churn`, `last_mile`, `relay_failure`, `long_haul` and `detour` are unchanged within
their spread on three seeds. `herd` has 1.14-1.16 against 1.12-1.13. Other changes lie between those two builds.

## Wrong guesses, and what was dropped

- **The `BatchGrid` would do.** It costs latency even at a tick of 1 ms, probably through its later feedback and its longer delay samples.
- **A longer tick makes longer turns.** It gave 2.3 packets per send, because each other wake-up spent the credit that had accrued. Waiting for 60% of a tick's credit gave 3,500 sends, and change 9 gave 3,300.
- **Links that carry bulk need no jitter probes.** Without them, `release_day` with 14 MB had a p95 of 8.1 ms above the floor instead of 7.2, as the mean of three seeds.
- **Fast uplinks idle because the tracker does not know them.** They do idle for the first 5 s. But announcing the median of the links' trains instead of 8 Mbit/s gave medians of 10.2 and 10.3 s against 10.3 and 10.5. The fastest train gave 10.8 and 11.0.
- **The conservative start delays a release.** Starting at 0.95 of the trains and at 20 Mbit/s left the median at 10.3 s. Two outstanding requests at least gave 10.5 s, and four sources 11.1 s.
- **An idle session after a release needs only to stop searching.** It still opened a trial and a standby, so it now closes.
- A report for every 24 acknowledgments instead of 8 would save about 130 packets, and was left out.

## Real daemons

21 homes and 3 offices on four cores, 20 MB, seeds 31 to 33, run in turn. The machine's other cores were overloaded, and the daemons waited for a core for 12 to 41% of the time, so the latencies say nothing.

| Build | CPU time of a home's daemon up to the 90%, s | Median copy, s | Packets of the mesh |
|---|---|---|---|
| b1dd1478 | 0.81, 1.01, 0.77 | 8.4, 10.1, 11.5 | 486,000-498,000 |
| ba605d1b: changes 1 to 4, among others | 0.83, 0.87, 0.75 | 8.3, 8.8, 11.0 | 451,000-458,000 |
| The same with 5 to 10 | 0.70, 0.66, 0.56 | 8.0, 8.7, 9.1 | 427,000-459,000 |

That is a quarter less, and not the two thirds of the goal. These cores never halted, which makes a wake-up cheaper than on the machines of the full-size run.

## What stands in the way

- **Data is now four fifths of the packets**, in turns of about four. At 20 Mbit/s a turn of 4 ms has only seven, and a longer one breaks the latency target.
- **With free CPU, 90% of 300 homes finish in about 13 s, against a bound of 7.7 s.** The uplinks carry nearly 90% of their rate from the fifth second. Before that they lack pieces: each hop from the origin takes a handshake, a `HAVE`, a request and a whole piece.
- **A link and its session cost roughly 60 packets each way**, and a home needs 25 sessions in both roles.
- **An office still relays for each member behind a symmetric NAT**, which is about 40% of its bulk.
