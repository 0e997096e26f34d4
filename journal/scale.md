# Scale: control traffic at an office

An office has one event loop and up to 6,000 sessions. On the test machines a packet cost about
10 us, so each session can afford a few packets per second, in failure too. The first design spent
far more, and spent most when the office was already late.

## The first runs

Real daemons on many machines; seed 1 unless stated. No run had a corrupt, truncated or duplicated
stream. A build is named by the last step that it contains.

| Step | Homes | Scenario | Headline, goodput ratio | Notes |
|---|---|---|---|---|
| 0 | 60 | 8 s ramp | 1.12, 0.87 | |
| 0 | 600 | 8 s ramp | inf, 0.14 | 81% of lookups refused; 10,000 relayed circuits per office |
| 0, with a circuit budget | 600 | 8 s ramp | inf, 0.08 | 85% refused; 304 links per home |
| 1 | 600 | all_pull | inf, 0.60 | 9% refused, at one office; timing error p99 24 ms |
| 1 | 600 | degraded | 1.41, 0.84 | |
| 2 | 6,000 | few_pull | inf, 0.05 | 65% refused; every office at 0.95 core |
| 3 | 6,000 | few_pull | inf, 0.16 | 52% refused; p50 1.05 until the failure spread at 28 s |
| 4 | 6,000 | few_pull | 1.50, 0.85 | Nothing failed |
| 4 | 6,000 | all_pull | inf, 0.71 | 1.8% refused, at one office; `input` 2.21 |
| 4 (38f76ec) | 6,000 | degraded | 2.98, 0.67 | Nothing failed |
| 4 (38f76ec) | 6,000 | mass_failure, 5 machines lost | inf, 0.14 | 24% of lookups failed; failures began before the first event; 47,000 relayed circuits per office |
| 4 (e599fc1) | 6,000 | overload | inf, 0.86 | 43,254 refusals |
| 4 (e599fc1) | 6,000 | all_pull | inf, 0.73 | 8% refused, at one office, from 27 s to the end |
| 5 | 6,000 | mass_failure, 3 machines lost | 3.19, 0.62 | 135 requests failed |
| 5 | 600, seeds 1 and 2 | few_pull | 1.32, 0.88; 1.40, 0.88 | |
| 5 | 600, seeds 1 and 2 | all_pull | 1.62, 0.77; 1.94, 0.79 | |
| 5 | 600, seeds 1 and 2 | degraded | 1.55, 0.74; 1.82, 0.76 | Lowest share 0.02 |
| 5 | 600, seeds 1 and 2 | mass_failure | 2.62, 0.79; 2.33, 0.77 | Slowest request 9.4 s; 2.7 s |
| 5 | 60 | few_pull; all_pull; degraded | 1.05, 0.94; 1.06, 0.89; 1.11, 0.88 | |

A full run cost about 50 core-hours, so each step has several changes, and their separate gains
were not measured.

## Steps

1. **Less routine traffic** above 256 members: longer keepalive and probe intervals, no standby for
   a direct route, a node-wide budget for searches, no jitter probes. **The workload changed too**:
   streams open over 28 s, not 8 s, and the idle ones end after the measured period, not within its
   last 4 s. By calculation the former schedule needs 9,000 handshakes per second at the busiest
   office, over three cores. It remains as `cold_start` and was not run again.
2. **Crowding.** A home replaced a crowded neighbour, and the new links crowded others, up to 180
   links per home. It is no longer replaced.
3. **No flight to relays.** p50 was 1.24 in the first second, so sessions started on poor routes,
   presumably because offices had been measured while 6,000 daemons started. Offices are now
   measured again, a relay must save 10%, races start late, and copies are limited to two. p50 at
   the start became 1.04.
4. **Backoff and receive priority.**
   - The busiest office sent 34,000 packets per second and read 9,000, dropping the rest: a turn
     read 64 datagrams and sent 192. It now reads up to 512.
   - An unresponsive office got about 10 packets per second per session. A link to a silent peer
     now drops retransmissions. Handshakes went from 1,000 to 1,800 per second.
   - Other offices went silent with an idle CPU and no socket drops. Their machines had received
     twice the packets that the daemons had. The emulator dropped a packet that the real network
     had delayed by more than the modelled buffer, and did not count it. It now delivers it and
     records the timing error.
5. **Bounded circuits for relayed sessions.** A replacement standby was exempt from the budget, and
   a race from a relayed route from the delay. The busiest office was overloaded at the start of
   both mass failures; with this step that stayed local and ended. One run each is weak evidence.
6. **Leaving overload.** The admission check took any backlog over its threshold for the remainder
   of an overload, which the standing backlog of hundreds of slow peers could make permanent. Found
   by reading the code after the second all_pull run; not run at scale. The check has since been
   [replaced](overload.md).

## With a trustworthy test bed

After the [emulator's timing error](emulator.md#where-50-ms-of-timing-error-came-from) had fallen to
1 ms, the misses were the product's. A full run now costs about 20 core-hours. One run each, seed 1:

| Build | Scenario | Headline, goodput ratio | Notes |
|---|---|---|---|
| 0644bf7 | all_pull | inf, 0.72 | The busiest office sent acknowledgments but no data from 0 to 88 s |
| 0644bf7 | degraded | 1.93, 0.77 | Lowest share 0.07. Sessions left on the narrow direct path made the tail |
| 114f3bc | all_pull | 1.83, 0.44 | Uplinks estimated at 45-160 of 200 Mbit/s; 32,000 refusals during the ramp |
| 114f3bc | overload | inf, 0.73 | Refusals ended within 1 s of the surge |
| 114f3bc | cold_start | inf, 0.42 | 64% of the idle streams failed |
| 114f3bc | mass_failure | 3.11, 0.43 | 283 requests took 3-15 s; 256 came from a city whose relays were all on one lost machine |
| a042ccf | all_pull | inf, 0.66 | Steady emulator clock. The busiest office sent almost no data from 0 to 38 s |
| 19d9cf6's changes | degraded | 1.56, 0.79 | No request failed after the first 9 s; perturbed by status calls, see below |

One machine had lost most of its tunnels during the 114f3bc runs, which affects 90 homes.

### The busiest office's collapse

At time zero the busiest office gets 900 new sessions a second, and its loop saturates. To iterate
faster we ran that office alone on a machine, with its share of `all_pull` and the other 6,039
daemons on 20 more, for 5 core-hours a run. Traces of the shapers and counts of packets by type
showed three separate faults.

1. **A bucket that was too shallow for a slow loop.** The clock is read once per turn, so the
   interactive shaper's 48 KB of depth allowed 48 KB per turn even at an unlimited rate. With turns
   of 10 ms that is 39 Mbit/s, which the acknowledgments used up. We first blamed a low capacity
   estimate, then a low learned rate; the trace showed that both were unset.
2. **Amplification.** With the bucket deepened the office collapsed for good: clients sent 70,000
   datagrams a second for a workload that needs about 20,000, and link reports and probes were a
   third of what the office handled. The shallow bucket had been shedding load by accident.
3. **Probes of dropped circuits.** A responder probed the losers of every trial and race until the
   opener's next plan, up to 40 s later, and each probe drew a notice.

| Change, cumulative | Failed requests | p50 of `lookup` / floor | Read + dropped datagrams per second | Notices per second |
|---|---|---|---|---|
| fe42e79 | 33,934 | infinite | 33,000 + 35,000 | 500 |
| Deeper bucket, refusals for CPU, clients that slow down for an overloaded office, lazy link reports | 7,022 | 1.23 | 23,000 + 0 | 900-4,800 |
| No probes of dropped circuits | 269 | 1.10 | 21,000 + 0 | under 300-1,700 |
| Also transparent huge pages for the heap (not kept) | 820 | 1.14 | 21,000 + 0 | the same |

The four changes of the second row were measured only together. 3,700 of its failures came from a
burst at the end of the run that the later rows did not have. The last two runs had a timing error
of 27 ms at the office.

The office still runs at 0.8 to 0.9 of a core for 42,000 datagrams a second, about 20 us each, with
a flat profile that is half kernel. The simulator's 10 us per datagram was optimistic: at saturation
these machines take 13 to 14.

### The observer

Our monitor called `vantage status --json` on every office every 4 s. In the seconds with a call,
the mesh's p99 was 1.9 instead of 1.45 and an office sent about 10 Mbit less, which suggests that
the call stalls a loop with 6,000 sessions for some tens of milliseconds. The runs from 114f3bc to
19d9cf6 include that effect; the later ones make no call in the measured period.

## Stalled pulls were the kernel's TCP memory

When all pulled, a tenth of the pulls stalled for 3 to 13.6 s, all at the five busiest offices. We
blamed their full event loops, which serve bulk last. Three observations said otherwise:

- The stalls clustered at 2.8, 5.5 and 11.3 s, which is exponential backoff, and nothing in Vantage
  backs off beyond 0.6 s.
- One real office with 534 pulls stalled for 11.3 s with no full turn, and for 11.5 s with a
  guaranteed share of each turn for bulk.
- The five offices were exactly those with more than 230 pulls.

A server writes until its socket is full, and on loopback Linux grows a send buffer to 4 MB at once.
With the daemon's receive buffer a pull holds 4.6 MB, and a 16 GB machine is under TCP memory pressure
from 1 GB on. The simulator has no sockets, and the development machine has 125 GB.

| Option | Result |
|---|---|
| The daemon advertises a smaller MSS, down to 1,448 | The send buffer still grows to 2.3 to 3.9 MB, and loopback loses 40% of its speed |
| Half the daemon's receive buffer | 4.4 MB per pull |
| `SO_SNDBUF` in the load generator | Not tried: real servers would still stall |
| `net.ipv4.tcp_notsent_lowat` of 256 KB, in the package's sysctl file (chosen) | On the same machines, TCP memory fell from 1,076 to 389 MB, the longest stall from 10.8 to 0.8 s, and the lowest share rose from 0.31 to 0.63 |

The memory belongs to another program, so the daemon cannot bound it. A host without the setting
still stalls.

## Datagrams of the busiest office

Per second, in `all_pull` with 6,040 daemons at c4829d9: 1,070 lookups, 534 input requests and 534 pulls.

| Sent | | Received | |
|---|---|---|---|
| Replies | 7,030 | Requests and ends of streams | 3,540 |
| Repair packets | 1,930 | Their copies | 2,790 |
| Bulk | 8,750 | Bulk acknowledgments | 4,390 |
| Small replies, ends of streams, probes | 2,310 | Other acknowledgments | 2,990 |
| Their copies | 1,060 | Keepalives and probes | 1,100 |
| Acknowledgments | 1,220 | | |
| Link reports, probes and messages | 880 | Link reports, probes and messages | 600 |

| Change, on one office with 600 homes | Saves per second |
|---|---|
| No copies of the server's end of stream once the exchange is over | 1,240 of 21,400 sent |
| [Turns of several packets](shared_uplink.md#real-offices-left-4-of-the-uplink-idle) | 2,700 to 3,200 of 15,300 received |

Not tried: room for link reports in bulk packets (at most 540), and a first reply in 1,500-byte packets
(about 1,200), which would need the MTU before any probe.

## The published runs

[A later section](#the-figures-of-010) has the figures of 9a76098. With 6,040 daemons, one run each:

| Build | Scenario, seed | Headline, goodput ratio | Notes |
|---|---|---|---|
| 7c92f53 | few_pull, 1 and 2 | 1.22, 0.86; 1.22, 0.87 | Every run of this build refused 650 to 1,900 streams in its first 4 s |
| 7c92f53 | all_pull, 1 and 2 | 1.46, 0.79; 1.68, 0.79 | Stalls of 13.6 s; lowest share 0.17 |
| 7c92f53 | degraded, 1 and 2 | 1.46, 0.81; 1.44, 0.82 | Lowest share 0.44 and 0.27 |
| 7c92f53 | overload, 1 | | Refusals 1.0 s late at p95; p99 of admitted requests 19 |
| 318e32d | mass_failure, 1 and 2 | 2.67, 0.72; 2.30, 0.71 | 266 requests took 3 to 13.9 s with seed 1 |
| c4829d9 | all_pull, 1 | 1.18, 0.868 | With counters, and the emulator pinned. Nothing failed; lowest share 0.64 |
| c4829d9 | mass_failure, 1 | 2.09, 0.785 | The same. Slowest request 2.0 s |
| 9a76098 | few_pull, 1 | 1.16, 0.866 | |
| 9a76098 | all_pull, 1 | 1.31, 0.856 | One machine of homes had a timing error of 45 ms |
| 9a76098 | degraded, 1 | 1.38, 0.843 | |
| 9a76098 | overload, 1 | | 48 late refusals |
| 9a76098 | mass_failure, 1 and 2 | 1.88, 0.763; 1.69, 0.760 | Slowest request 1.7 s and 1.6 s |

Each build ran on other machines. Two earlier runs:

- **mass_failure at 7c92f53, seed 1:** 2.60 at 0.72, 152 requests over 3 s, the slowest 14.7 s. The
  checker found one stream whose response arrived 68 s late with no error. 318e32d fixes a priority that
  was left unscheduled, which fits that symptom. The hang was not reproduced, and did not recur in
  the two runs after the fix, which is weak evidence for an event of one in 17,500 streams.
- **mass_failure with 604 nodes at 5b5fc04:** no failure and no violation; the slowest request took
  2.4 s. In a run of 61 nodes beside it we stopped one home's daemon for 6 s without telling the
  checker, which reported three stalls.

Giving the busiest offices the fastest of the 40 machines was not measured by itself. A short
benchmark of system calls and cache misses put them between 128 and 195, and between 91 and 219 for
9a76098.

## Wrong guesses and open problems

- 600 homes do not predict 6,000. With a tenth of the offices the bytes per office are equal, but
  the sessions are a tenth. A simulation of 260 homes with 40 offices gave 1.04 without bulk where
  the real mesh collapsed, because the simulator has no CPU limit.
- The 135 failed requests of step 5's mass failure may have been the report's fault: a `restart`
  event revived the nodes of lost machines, whose missing results then counted as failures. A later
  run had 272 failures from that cause alone.
- Degraded at 600 homes was better at step 1 (0.84, lowest share 0.14) than at step 5 (0.74, 0.02).
  The relay margin, the circuit budget and changes to the bulk planner all came between them.
- At 9a76098 the busiest office carried 78 Mbit/s of bulk when all pull, against 98 at c4829d9. It sent
  150 to 195 Mbit/s, with a capacity estimate of 188 and no stolen time. The simulator gives that office
  the same goodput ratio as before (0.74), so the cause may be the machine or an effect of the commits between them
  that only real hosts show. It was not isolated. With `--timing-error-us 500` that office's simulated
  ratio varies from 0.53 to 0.73 over eight seeds, and as widely just before and after lazy
  acknowledgments (5ba9fa1), so timing noise alone could explain it.
- The degraded regime misses its goodput ratio by 0.007. Against the `all_pull` run of c4829d9, offices
  with at most 1% of stolen time carried 2% less bulk, and those with over 5% carried 5% less. A standing
  queue would bridge such stalls, and would delay every request.

## Two-core machines

The first full-scale runs of the new congestion controller and overload control used 250 two-core machines
as they came. [The next section](#the-figures-of-17480c3) has those of 17480c3, one seed each. Every target was missed,
and no fix was tried. A run takes 105 s and 15 core-hours. One earlier run on the same machines:

| | `all_pull` at 214b753 |
|---|---|
| Seed | 101 |
| p99 ratio | infinite |
| Goodput ratio | 0.31 |
| Requests refused or failed | 9.4% |
| p99 ratio of those not refused | 3.22 |
| Slowest refusal, beyond the round trip | 16.2 s |
| Idle streams that failed, of 282,000 | 37,306 |
| Pulls that failed | 803 of 6,000 |
| Lowest bulk share | 0.00 |
| Longest bulk stall | 24.0 s |
| Cores, median office machine | 0.36 / 0.27 / 0.05 / 0.48 |
| Cores, median home machine | 0.42 / 0.19 / 0.05 / 0.27 |
| Timing error p99, median machine | 3.9 ms |

- **The machines are full.** Between 32 and 56 s of that run, the busiest office's machine spent 0.43 cores in
  user mode, 1.02 in the kernel and 0.32 stolen, and its daemon got 0.30 on average. Most office machines
  had a timing error p99 of 5 to 18 ms. Two had no stolen time: they did their work with about half to two thirds
  of the CPU, had a timing error of 0.3 ms, and sent the most packets.
- **The busiest office still collapses.** It read 357,000 datagrams, its socket dropped 1,473,000, and it
  accepted 2,906 streams. Its machine received 1.95 million packets and the second office's 0.70 million,
  where their Zipf weights differ by a factor of 1.41. So its peers sent it about twice the packets per unit of demand.
- **A guess, not tested:** the retry budget and the openers' throttle depend on load reports from the office,
  and retries are free without reported lateness. An office that drops most datagrams reaches few of its
  6,000 peers, and they take the silence for a failed path. It counted 14,834 failovers.

`all_pull` beside 0.1.0, on the same machines a few minutes apart, one run each. 0.1.0 ran without the
`tcp_notsent_lowat` setting that its package installs.

| | 17480c3, four-core offices | 0.1.0, four-core offices | 17480c3, two-core offices | 0.1.0, two-core offices |
|---|---|---|---|---|
| Seed | 111 | 111 | 111 | 111 |
| p99 ratio | 1.73 | 1.70 | infinite | infinite |
| Goodput ratio | 0.84 | 0.81 | 0.33 | 0.08 |
| Requests refused or failed | 0 | 0 | 4.3% | 75.3% |
| p99 ratio of those not refused | 1.73 | 1.70 | 2.86 | 467.93 |
| Slowest refusal, beyond the round trip |  |  | 4.1 s | 36.7 s |
| Idle streams that failed, of 282,000 | 0 | 3 | 26,472 | 234,930 |
| Pulls that failed | 0 of 6,000 | 0 of 6,000 | 530 of 6,000 | 4,675 of 6,000 |
| Lowest bulk share | 0.46 | 0.14 | 0.01 | 0.00 |
| Longest bulk stall | 1.5 s | 13.7 s | 29.2 s | 53.2 s |
| Cores, median office machine | 0.47 / 0.30 / 0.07 / 0.53 | 0.63 / 0.38 / 0.07 / 0.86 | 0.35 / 0.26 / 0.06 / 0.47 | 0.42 / 0.41 / 0.01 / 1.01 |
| Cores, median home machine | 0.47 / 0.20 / 0.07 / 0.19 | 0.55 / 0.21 / 0.08 / 0.22 | 0.44 / 0.19 / 0.05 / 0.27 | 0.84 / 0.35 / 0.03 / 0.58 |
| Timing error p99, median machine | 1.4 ms | 1.6 ms | 3.3 ms | 31.8 ms |

## The figures of 17480c3

The manual gave these before [the collapse was fixed](office_collapse.md). The test bed has also become lighter since,
and the machines were others, so the gain is not the product's alone. Between the two, a77764d with a ramp of 8 s gave
2.08 at 0.82 in `all_pull`, with 52,290 failures, and 3.49 at 0.58 in `mass_failure`.

### Four-core offices

The target is a p99 ratio of 1.25 at a goodput ratio of 0.85, with no pull under half its share.

| | `few_pull` | `all_pull` | `degraded` | `all_pull`, daemon on one core |
|---|---|---|---|---|
| Seed | 112 | 111 | 113 | 111 |
| p99 ratio | 1.30 | 1.73 | 2.26 | infinite |
| Goodput ratio | 0.81 | 0.84 | 0.65 | 0.62 |
| Requests refused or failed | 0 | 0 | 0 | 0.9% |
| p99 ratio of those not refused | 1.30 | 1.73 | 2.26 | 5.33 |
| Slowest refusal, beyond the round trip |  |  |  | 1.3 s |
| Idle streams that failed, of 282,000 | 0 | 0 | 0 | 9,498 |
| Pulls that failed | 0 of 200 | 0 of 6,000 | 0 of 1,200 | 187 of 6,000 |
| Lowest bulk share | 0.32 | 0.46 | 0.09 | 0.07 |
| Longest bulk stall | 0.8 s | 1.5 s | 1.8 s | 10.7 s |
| Cores, median office machine | 0.50 / 0.26 / 0.09 / 0.31 | 0.47 / 0.30 / 0.07 / 0.53 | 0.51 / 0.32 / 0.09 / 0.62 | 0.42 / 0.34 / 0.06 / 0.65 |
| Cores, median home machine | 0.30 / 0.20 / 0.03 / 0.18 | 0.47 / 0.20 / 0.07 / 0.19 | 0.47 / 0.25 / 0.04 / 0.32 | 0.47 / 0.21 / 0.07 / 0.22 |
| Timing error p99, median machine | 1.6 ms | 1.4 ms | 2.6 ms | 1.2 ms |

In the last column, `taskset` confines each office's daemon to one core, which other programs may use too.
Bulk slows down and the busiest office refuses streams without a collapse, but refusals and stalls exceed their
limits of 100 ms and 3 s. Files were copied to and from the machines during that run.

### Two-core offices

The target is a p99 ratio of 1.5 at a goodput ratio of 0.85, with no refusal.

| | `few_pull` | `all_pull` | `degraded` |
|---|---|---|---|
| Seed | 112 | 111 | 113 |
| p99 ratio | infinite | infinite | infinite |
| Goodput ratio | 0.66 | 0.33 | 0.33 |
| Requests refused or failed | 2.2% | 4.3% | 3.8% |
| p99 ratio of those not refused | 1.88 | 2.86 | 3.21 |
| Slowest refusal, beyond the round trip | 24.0 s | 4.1 s | 2.7 s |
| Idle streams that failed, of 282,000 | 23,851 | 26,472 | 40,829 |
| Pulls that failed | 19 of 200 | 530 of 6,000 | 181 of 1,200 |
| Lowest bulk share | 0.04 | 0.01 | 0.00 |
| Longest bulk stall | 18.3 s | 29.2 s | 6.3 s |
| Cores, median office machine | 0.39 / 0.27 / 0.07 / 0.26 | 0.35 / 0.26 / 0.06 / 0.47 | 0.38 / 0.32 / 0.06 / 0.53 |
| Cores, median home machine | 0.36 / 0.14 / 0.04 / 0.26 | 0.44 / 0.19 / 0.05 / 0.27 | 0.45 / 0.23 / 0.04 / 0.31 |
| Timing error p99, median machine | 2.1 ms | 3.3 ms | 3.7 ms |

An office's daemon waits for a core, so it [lowers its bulk rate](../docs/internals/overload.md#bulk-and-background-work).
Most offices then refuse nothing. In each run one to four offices fall behind and make nearly all the
refusals. **Such an office can collapse**: in `all_pull` the socket of the busiest one dropped 65% of its
datagrams, so refusals came seconds late and pulls stalled.

In `all_pull`, the median home daemon takes 0.014 cores and 20 MB. The median office takes 0.36 cores and
155 MB, and the largest 179 MB.

### Cold start and mass failure

Offices have two cores. In `cold_start`, every stream should open or be refused within 100 ms beyond its
round trip, and the p99 ratio should hold from 10 s after the last start.

In `mass_failure`, a tenth of the relays in use are killed at 34 s, paused at 41 s and cut off at 48 s, each
time for 4 s. Between 31 and 37 s, five machines with one office and 115 homes lose power, and their daemons
stay down. Traffic whose own endpoint is down is left out. The target is 2.0 at 0.75, with no stall of 3 s.

| | `cold_start` | `mass_failure` |
|---|---|---|
| Seed | 114 | 115 |
| p99 ratio | infinite | infinite |
| Goodput ratio | 0.18 | 0.09 |
| Requests refused or failed | 34.7% | 27.1% |
| p99 ratio of those not refused | 90.92 | 5.39 |
| Slowest refusal, beyond the round trip | 22.5 s | 26.5 s |
| Idle streams that failed, of 282,000 | 255,347 | 68,698 |
| Pulls that failed | 5,296 of 6,000 | 274 of 1,151 |
| Lowest bulk share | 0.00 | 0.00 |
| Longest bulk stall | 39.3 s | 55.0 s |
| Cores, median office machine | 0.46 / 0.32 / 0.04 / 0.74 | 0.41 / 0.30 / 0.05 / 0.72 |
| Cores, median home machine | 0.63 / 0.22 / 0.06 / 0.30 | 0.63 / 0.22 / 0.04 / 0.37 |
| Timing error p99, median machine | 9.2 ms | 9.8 ms |

In `cold_start` every office is overloaded. In `mass_failure` streams were refused from the first second, so
that run measures an overload as well as the faults. The history checker judged 9,852 more streams in it
(`--history-clients 200`). It found 1,582 that failed although a route existed, 47 that resumed late and 2 late
refusals, and no violation of integrity.

## The figures of 0.1.0

The manual gave these for 0.1.0, on 107 larger machines. "Headline" is the p99 ratio.

### Method

- 6,000 homes and 40 offices. Streams open during 28 s, and statistics cover seconds 32 to 56, with
  12,000 lookups and 6,000 input requests per second.
- Of the 282,000 idle streams, about 260,000 were TCP connections and 22,000 used the client
  library. Input uses 12,000 more TCP connections, and bulk up to 6,000.
- Each office had a virtual machine of 4 cores, the busiest offices the fastest ones. 90 homes
  shared each machine of 8 cores. The machines share hosts, differ in speed by over a factor of 2,
  and are joined by a userspace tunnel. The daemons ran under `nice 5`.
  [testbed.md](../docs/internals/testbed.md#several-machines) has the commands.
- Offices had `net.ipv4.tcp_notsent_lowat = 262144`, which that commit needed.
- The load generator verifies every byte. The history checker judged 11,100 more streams between 200
  homes and all offices (`--history-clients 200`), except in the overload.
- Each figure is one run of commit 9a76098 with seed 1, unless stated. Runs differ: on other machines
  the earlier commit c4829d9 gave 1.18 at 0.87 when all pull.
  [journal/scale.md](scale.md#the-published-runs) lists every run.

### The three regimes

| | Few pull | All pull | Degraded |
|---|---|---|---|
| Headline | 1.16 | 1.31 | 1.38 |
| Goodput ratio | 0.866 | 0.856 | **0.843** |
| Lowest bulk share | 0.65 | 0.52 | 0.57 |
| Longest bulk stall | 0.4 s | 1.0 s | 1.3 s |
| `input`, p99 | 1.14 | 1.23 | 1.25 |
| `lookup` | 1.16 | 1.29 | 1.38 |
| `lookup-10k` | 1.16 | 1.31 | 1.38 |
| Slowest request | 0.7 s | 0.6 s | 0.6 s |
| Worst home: its slowest request / floor | 7.0 | 12.2 | 8.6 |
| Failed requests and streams, the ramp included | 0 | 0 | 0 |
| History checker's violations | 0 | 0 | 0 |
| Machine CPU load, median / worst | 28% / 55% | 36% / 79% | 39% / 74% |
| Timing error p99, median / worst machine | 0.9 / 3.5 ms | 0.8 / 45 ms | 1.3 / 20 ms |

The p50 of every label is 1.02 to 1.05.

- Headers, repair packets, retransmissions and control traffic take 9% of the median office's uplink,
  and 18% of the busiest one's (counted at c4829d9). Another 1.5% stays free so that no queue forms.
- An office's uplink idles while the hypervisor holds its cores. In the degraded run, offices that
  lost over 5% of their time carried about 3% less than those that lost none.
- When all pull, the busiest office sent only 150 to 195 of its 200 Mbit/s, and its own requests had a p99
  of 1.51. The cause is not known.

p99 of time / floor by band, for `lookup-10k`:

| Band | Few pull | All pull | Degraded |
|---|---|---|---|
| RTT below 50 ms | 1.31 | 1.86 | 1.65 |
| 50-100 ms | 1.16 | 1.39 | 1.51 |
| 100-175 ms | 1.09 | 1.22 | 1.30 |
| Above 175 ms | 1.06 | 1.15 | 1.16 |
| Rate below 10 Mbit/s | 1.17 | 1.29 | 1.37 |
| 10-20 Mbit/s | 1.15 | 1.31 | 1.36 |
| 20-50 Mbit/s | 1.15 | 1.29 | 1.39 |
| Above 50 Mbit/s | 1.16 | 1.32 | 1.40 |
| Loss below 1% | 1.15 | 1.29 | 1.26 |
| 1-2% | 1.16 | 1.32 | 1.35 |
| 2-3% | 1.16 | 1.33 | 1.40 |
| Above 3% | | | 1.62 |

### Mass failure

In the degraded regime, a tenth of the relays in use are killed at 34 s, paused at 41 s
and cut off at 48 s, each time for 4 s. At about 32 s three machines also lose power for good, with
one office and 180 homes in six cities. Traffic whose own endpoint is down is left out. The
checker's homes also run transfers (`--history-bulk 1`), which take about 7% of the capacity and do
not count as goodput.

| | Seed 1 | Seed 2 |
|---|---|---|
| Headline at goodput ratio | 1.88 at 0.76 | 1.69 at 0.76 |
| Failed requests, of 406,000, and failed streams | 0 | 0 |
| Slowest request (limit 3 s) | 1.7 s | 1.6 s |
| Longest bulk stall (limit 3 s) | 1.6 s | 1.6 s |
| Lowest bulk share | 0.42 | 0.44 |
| History checker's violations, in about 18,000 streams | 0 | 0 |

### Overload

With few pulling, the busiest office is asked for 400 Mbit/s more in 10 KB lookups, twice its
uplink, from 38 to 46 s.

| | |
|---|---|
| Refused | 35,497 requests, all for that office; 10,947 of the 39,870 extra lookups were admitted |
| Time to a refusal, beyond the round trip (limit 100 ms) | p50 2 ms, p99 25 ms. **48 took longer, up to 445 ms**; 47 of them in the first second |
| Requests that the office admitted, time / floor (target 1.5) | p50 1.05, **p99 7.2**. After the first second p99 is 1.48, and **up to 1.67** in single seconds. The slowest took 1.2 s |
| Memory of the largest office, at the end | 167 MB; 165 MB without the overload |
| Recovery (target 3 s) | The last refused request started at 47.5 s, and the office's p99 is 1.12 from 46 s |

### Growth

Resources are those of the few-pull regime. The two smaller meshes ran the older commit 7c92f53, the
one of 604 nodes with seeds 1 and 2.

| Nodes | 61 | 604 | 6,040 |
|---|---|---|---|
| Few pull: headline at goodput ratio | 1.05 at 0.93 | 1.11 at 0.88, 1.13 at 0.88 | 1.16 at 0.87 |
| All pull | 1.09 at 0.90 | 1.21 at 0.85, 1.31 at **0.83** | 1.31 at 0.86 |
| Degraded | 1.07 at 0.88 | 1.24 at 0.86, 1.24 at 0.85 | 1.38 at **0.84** |
| Median home: cores, memory | 0.006, 14 MB | 0.006, 14 MB | 0.013, 15 MB |
| Its sessions and links | 1 and 15 | 4 and 28 | 37 and 63 |
| Its control traffic | 19 kbit/s | 18 kbit/s | 23 kbit/s |
| Median office: cores, memory | 0.29, 20 MB | 0.38, 36 MB | 0.46, 136 MB |
| Its control traffic | 1.1 Mbit/s | 2.4 Mbit/s | 2.2 Mbit/s |
| Busiest office at peak: cores, memory | 0.36, 20 MB | 0.62, 40 MB | 0.65, 165 MB |

Control traffic is all that a node sends from 62 to 70 s, when only idle streams remain, so it
includes their last exchange. Medians of CPU are averaged over seconds 32 to 70, of which the last
14 are that quiet.

The first limit is an office's event loop. When all pull, the busiest office handles about 39,000
datagrams per second with 1.0 core in all threads; [cpu.md](../docs/internals/cpu.md) has the loop's capacity.

### Other runs

One run each, of the older commit 7c92f53. It ran handshakes on the event loop, at most 1,800 per
second, the probable cause of the failures below. These scenarios have not been run on many machines
since.

| Scenario | Result |
|---|---|
| `studio/cold_start`: all pull, and every stream opens within 8 s | **52,222 of 282,000 idle streams and 18,435 requests fail** in the first 9 s, mostly by refusal. From 12 s on no request fails, and the headline is 1.38 at **0.79** |
| `cpu/large_office`: one office with 2,001 sessions and 74,800 streams | p99 of 46.5 ms, against 46.3 ms with 11 sessions; 0.15 cores and 111 MB. 1,152 of the 76,000 streams failed while the sessions opened within about 2 s |
| `measured/rtt_matrix`: 200 daemons on 9 machines | Headline 1.33 and no failure. The routes of 3,571 sessions save 1.05 times what the best single relays would, and none is 1% slower than direct |

### Simulated results

The [simulator](../docs/internals/simulator.md) runs the production core of all 6,040 nodes, at 10 us of CPU per
datagram. It has no timing error and charges nothing for streams and sockets, so it is more
favourable than real machines. Each figure is one run with seed 1, and a second value is seed 2. They
ran on an AMD EPYC virtual machine that had other load, with jemalloc and huge pages.
[journal/simulator.md](simulator.md#builds-of-the-published-runs) names the builds.

```sh
sim="build/release/bin/vantage-sim --threads 4 --seconds --footprint"
$sim bench/scenarios/studio/all_pull.toml --cpu-us 10    # Or few_pull, degraded, mass_failure.
$sim bench/scenarios/studio/restart.toml --cpu-us 10 --start-spread 60
$sim bench/scenarios/routing/idle_office.toml --cpu-us 10 --start-spread 60
$sim bench/scenarios/routing/idle_hub.toml --start-spread 60    # Or idle_studio, silent_hub.
$sim bench/scenarios/routing/tenfold_studio.toml --cpu-us 10 --start-spread 60
```

| | Few pull | All pull | Degraded | Mass failure |
|---|---|---|---|---|
| Headline (target 1.5 without failures) | 1.08 | 1.09 | 1.29 | 1.57, 1.56 |
| Goodput ratio (0.85) | 0.88 | 0.88 | 0.86 | 0.85, 0.85 |
| Lowest bulk share (0.5) | 0.67 | 0.66 | **0.49** | 0.51, 0.52 |
| Slowest request | 0.6 s | 0.6 s | 0.7 s | 1.1, 1.3 s |
| Longest bulk stall | 0.6 s | 1.0 s | 1.4 s | 1.4, 1.4 s |
| CPU time of the run; memory | 1,900 s; 13 GB | 2,800 s; 13 GB | 2,900 s; 14 GB | 3,100 s; 14 GB |

No request or stream with a live endpoint fails or is refused. A run takes 9 to 14 minutes.

When all pull, the mesh's p99 is 1.4 to 1.8 during the first 11 s of the ramp, before statistics begin.
The cause is not known.

#### Start, restart and idle cost

All homes start within a minute.

| Run | Result |
|---|---|
| The busiest of 40 offices restarts, with 6,000 sessions and 1,600 requests per second | Its CPU peaks at 0.83, and it refuses 34 streams in the first 2 s. No request that starts 3 s or more after the restart fails, and the slowest takes 1.2 s. p99 is under 1.5 after 5 s |
| A lone office restarts, with 300 requests per second and no idle streams | None of 9,650 requests fails, outside the 3 s after the restart. The slowest takes 1.1 s |
| No traffic, 40 offices | Control traffic is at most 0.28% of a home's uplink and 0.21% of an office's (target 1%) |
| No traffic, one office with 6,000 neighbours | 0.13% and 0.76% |
| The same, and each neighbour holds a silent stream | 0.13% and 0.98% |

#### Ten times the studio

Each home makes a lookup every 50 s. The figures cover 30 to 45 s after the last home has started,
and include that traffic. The smaller run is `--scale 0.1`.

| Mean / maximum | 6,000 homes, 40 offices | 60,000 homes, 400 offices |
|---|---|---|
| Headline; failed requests | 1.04; 0 | 1.05; 0 |
| A home's links | 34 / 93 | 37 / 104 |
| It sends, kbit/s | 8.0 / 29 | 8.7 / 258 |
| Its records of offices | 40 | 400 |
| Its other records | 115 / 195 | 107 / 200 |
| An office's links | 1,457 / 3,123 | 1,858 / 9,323 |
| Its records | 6,040 | 57,462 / 60,001 of 60,400 |
| It sends, Mbit/s | 0.6 / 1.6 | 5.7 / 20.5 |
| CPU time of the run; memory | 260 s; 3.5 GB | 5,950 s; 52 GB |

A home's state and mean traffic are flat, except for one record per office. An office's records and
replication traffic grow with the mesh. Above 65 offices it gets some records only by anti-entropy,
which had not finished when this run ended.

## Protocol 3 at full scale

**Questions, written before the runs.** The membership log, the latency map, peer distribution and protocol 3 have never run with
more than 1,003 real daemons. 32 cores hold no more, and at that size an office has a sixth of its sessions and a home
7 offices instead of 40. The simulator has all 6,040 nodes, but no sockets, handshake threads or scheduler.

1. Do 6,040 daemons become ready, and what do the three regimes give with two-core offices?
2. Which limit refuses streams in a cold start: the handshake threads, or the event loop's queue?
3. Does the history checker find a wrong answer when relays and whole machines fail?
4. Does one origin and its tracker serve 6,000 readers, and is every copy right?

**Size.** Each office needs a two-core machine of its own, which is the target's condition. At 6874b62, 29 homes kept 0.7 to 1.1 cores
busy, so fewer than 210 two-core machines for the homes would measure their queues. That makes 250.

**Questions for a second series, written before it.** The first one left these, which again need 6,000 sessions at an office with real sockets:

1. Do [deferred sessions](cold_start.md) end the refusals of a cold start on real daemons?
2. Does a release finish, now that readers retry and cost their origin less? No copy of the first run was verified.
3. What do the three regimes give once stalled machines no longer forward other machines' packets?

### The first series

Commit c2b542a6. The hypervisor withheld over half a core from 30 to 37 of the 250 machines, and the set changed from run to run.

| Run, seed | p99 / floor at goodput ratio | Failed requests | Failed idle streams | Timing error p99, median machine |
|---|---|---|---|---|
| `all_pull`, 401 | infinite at 0.71 | 1.4% | 6,630 | 52 ms |
| The same with `--no-forwarding` | infinite at 0.49 | 3.5% | 12,779 | 10 ms |
| `cold_start`, 404 | infinite at 0.70 | 2.0% | 47,976 | 52 ms |
| `mass_failure`, 405, `--no-forwarding` | infinite at 0.41 | 7.9% | 35,271 | 8 ms |

- **Starved machines forwarded for healthy ones**, which made every machine late. Without forwarding, the tunnel took twice the CPU time at an office, which
  then limited its bulk. Leaving out the slow machines would not have worked, since they change. So a machine now says in each datagram whether it has
  stalled, and is bypassed. On the second series' machines, with no less steal, the median error was 3 to 8 ms.
- **Under 1% of the requests met no stall**, because one late packet marked its receiver's whole machine. Only a machine's own lateness counts now, and only
  beyond a twentieth of the request's floor. That leaves 57 to 70%.
- **The same office collapsed in the first three runs**, on a machine whose emulator and tunnel took about twice the usual CPU time. Its loop waited for a core half of the time. In the
  first run its socket dropped 314,000 datagrams, and it counted 11,800 failovers.
- The checker found 854 violations in 10,304 streams, all of availability or time.
- **The release** of 20 MB failed 683 of 5,971 `get` commands with `unreachable`, before their first byte. 5,143 finished, all after 164 to 205 s and at about 120 KB/s, while a profiled
  home machine was 60% idle. The origin's loop was saturated, so we infer that its limit on bulk paced the whole swarm. No copy was verified: the runner polled
  540 times, waited for slow machines in each round, and outlasted our timeout. It now ends at the scenario's.

### The second series

[A later section](#the-figures-of-310b54b6) has most runs, and [cold_start.md](cold_start.md#real-daemons) the comparison of cold starts. `all_pull` at 60e8fbd0 with bee5b757 and seed 411
gave 3.72 at 0.73, and 1.63 without stalls; one machine's results are missing from it. No `get` of the release failed, and its median fell from 168 to 104 s.

p99 / floor in `few_pull`, by the longest stall that a request's two machines had:

| None | Under 2 ms | 2-4 ms | 4-8 ms | Longer |
|---|---|---|---|---|
| 1.26 | 1.29 | 1.49 | 2.84 | Over 1% refused |

Even without a stall, the median request took 3.6 ms more than its floor, and 5.6 ms in `all_pull`, against under 1 ms in a simulation of 1,003 nodes. The emulator's tick, an office's
batch interval and a run queue wait of 10 to 30% of its loop's time are the candidates. They were not separated.

### What was not answered

- **1,000 daemons on 32 cores.** We planned runs without `BulkThrottle`, without bulk, with idle loops and with fewer emulator threads. The hypervisor withheld 11 to 15 of the
  32 cores during them, so the unchanged build gave 4.7 at 0.20, and they say nothing about the gap. Without the throttle, goodput rose to 0.37 and 1,817 streams failed.
- **`consumer_studio` in the simulator at full scale** reached second 27 of 60 in 118 CPU-minutes on a loaded machine, and then our timeout. Allow five CPU-hours.

## The figures of 6874b62

The method was that of [the manual](../docs/internals/scale.md). Cores are daemons / emulator / load generators / everything else.

### Two-core offices

The target is a p99 ratio of 1.5 at a goodput ratio of 0.85, with no refusal and no pull under half its share.

| | `few_pull` | `all_pull` | `degraded` |
|---|---|---|---|
| Seed | 302 | 301 | 303 |
| p99 ratio | 1.40 | 1.75 | 2.18 |
| Goodput ratio | 0.82 | 0.83 | 0.76 |
| Requests refused or failed | 0 | 0 | 0 |
| p99 ratio of those not refused | 1.40 | 1.75 | 2.18 |
| Slowest refusal, beyond the round trip |  |  |  |
| Idle streams that failed, of 282,000 | 160 | 238 | 572 |
| Pulls that failed | 0 of 200 | 4 of 6,000 | 0 of 1,200 |
| Lowest bulk share | 0.47 | 0.45 | 0.14 |
| Longest bulk stall | 0.9 s | 1.6 s | 1.8 s |
| Cores, median office machine | 0.42 / 0.18 / 0.10 / 0.00 | 0.38 / 0.17 / 0.06 / 0.18 | 0.39 / 0.18 / 0.06 / 0.15 |
| Cores, median home machine | 0.32 / 0.11 / 0.04 / 0.23 | 0.39 / 0.15 / 0.06 / 0.25 | 0.46 / 0.18 / 0.03 / 0.30 |
| Timing error p99, median and worst machine | 0.7, 72 ms | 1.3, 83 ms | 2.4, 90 ms |

Short paths set the p99 ratio. In `all_pull` it is 3.0 to 3.2 for round trips under 50 ms, and 1.3 to 1.5 for those
over 175 ms. The median home daemon there takes 0.013 cores and 16 MB. The median office takes 0.40 cores and
150 MB, and the largest 188 MB.

With a ramp of 8 s, every later time in the scenarios is 20 s earlier:

| | `few_pull` | `all_pull` | `degraded` |
|---|---|---|---|
| Seed | 312 | 311 | 313 |
| p99 ratio | 1.48 | 1.74 | 2.45 |
| Goodput ratio | 0.79 | 0.82 | 0.74 |
| Requests refused or failed | 0 | 0 | 0 |
| p99 ratio of those not refused | 1.48 | 1.74 | 2.45 |
| Slowest refusal, beyond the round trip |  |  |  |
| Idle streams that failed, of 282,000 | 7,111 | 10,374 | 11,482 |
| Pulls that failed | 6 of 200 | 223 of 6,000 | 45 of 1,200 |
| Lowest bulk share | 0.43 | 0.40 | 0.11 |
| Longest bulk stall | 0.9 s | 1.5 s | 1.6 s |
| Cores, median office machine | 0.43 / 0.19 / 0.09 / 0.07 | 0.48 / 0.21 / 0.11 / 0.05 | 0.41 / 0.18 / 0.06 / 0.18 |
| Cores, median home machine | 0.30 / 0.13 / 0.04 / 0.26 | 0.39 / 0.15 / 0.05 / 0.23 | 0.45 / 0.18 / 0.03 / 0.29 |
| Timing error p99, median and worst machine | 0.7, 28 ms | 0.8, 24 ms | 2.0, 87 ms |

### Four-core offices

The target is a p99 ratio of 1.25, and otherwise the same. The goodput ratio of `few_pull` is 0.845.

| | `few_pull` | `all_pull` | `degraded` |
|---|---|---|---|
| Seed | 302 | 301 | 303 |
| p99 ratio | 1.20 | 1.30 | 1.97 |
| Goodput ratio | 0.85 | 0.86 | 0.80 |
| Requests refused or failed | 0 | 0 | 0 |
| p99 ratio of those not refused | 1.20 | 1.30 | 1.97 |
| Slowest refusal, beyond the round trip |  |  |  |
| Idle streams that failed, of 282,000 | 0 | 0 | 0 |
| Pulls that failed | 0 of 200 | 0 of 6,000 | 0 of 1,200 |
| Lowest bulk share | 0.44 | 0.57 | 0.09 |
| Longest bulk stall | 1.0 s | 1.1 s | 1.6 s |
| Cores, median office machine | 0.34 / 0.15 / 0.06 / 0.13 | 0.44 / 0.21 / 0.07 / 0.00 | 0.43 / 0.19 / 0.06 / 0.05 |
| Cores, median home machine | 0.28 / 0.11 / 0.04 / 0.26 | 0.40 / 0.15 / 0.07 / 0.24 | 0.45 / 0.18 / 0.03 / 0.31 |
| Timing error p99, median and worst machine | 0.7, 16 ms | 0.7, 20 ms | 1.3, 100 ms |

### Cold start and mass failure

Offices have two cores. In `cold_start`, requests begin at their full rate, pulls start within 4 s and idle streams
open within 8 s. Statistics cover seconds 12 to 40, and all idle streams end in the last 4 s. Every stream should open
or be refused within 100 ms beyond its round trip, and the p99 ratio should hold from second 18.

In `mass_failure`, a tenth of the relays in use are killed at 34 s, paused at 41 s and cut off at 48 s, each
time for 4 s. At about 39 s, five machines with one office and about 115 homes lose power, and their daemons
stay down. Traffic whose own endpoint is down is left out. The target is 2.0 at 0.75, with no stall of 3 s.

| | `cold_start` | `cold_start` | `mass_failure` | `mass_failure` |
|---|---|---|---|---|
| Seed | 304 | 314 | 305 | 315 |
| p99 ratio | 5.75 | infinite | 2.95 | 3.01 |
| Goodput ratio | 0.80 | 0.79 | 0.67 | 0.67 |
| Requests refused or failed | 2,153 (0.43%) | 3,422 (0.68%) | 0 | 0 |
| p99 ratio of those not refused | 2.72 | 3.35 | 2.95 | 3.01 |
| Slowest refusal, beyond the round trip | 2.11 s | 0.78 s |  |  |
| Idle streams that failed, of 282,000 | 24,650 | 29,002 | 620 | 665 |
| Pulls that failed | 896 of 6,000 | 938 of 6,000 | 3 of 1,173 | 5 of 1,180 |
| Lowest bulk share | 0.39 | 0.12 | 0.12 | 0.10 |
| Longest bulk stall | 2.4 s | 2.8 s | 1.7 s | 1.7 s |
| Cores, median office machine | 0.52 / 0.23 / 0.08 / 0.13 | 0.64 / 0.25 / 0.14 / 0.08 | 0.45 / 0.20 / 0.05 / 0.15 | 0.43 / 0.20 / 0.06 / 0.21 |
| Cores, median home machine | 0.46 / 0.18 / 0.08 / 0.27 | 0.46 / 0.18 / 0.07 / 0.31 | 0.49 / 0.18 / 0.03 / 0.35 | 0.44 / 0.17 / 0.03 / 0.43 |
| Timing error p99, median and worst machine | 0.8, 100 ms | 1.0, 20 ms | 4.8, 100 ms | 2.9, 100 ms |

In `cold_start`, no request fails from second 10 to 34, and the p99 ratio of each second from 18 to 34 is 1.35 to 3.03.
The failures in the table come as the idle streams end.

With seed 305, the history checker judged 10,830 more streams (`--history-clients 200`). It found 16 that failed
with `overloaded` or `reset` although a route existed, all in the first 6 s, and no other violation.

### A slow office and a failed one

In the first column, `taskset` confines each office's daemon to one core, which other programs may use too. Bulk
should slow down and then streams be refused, within 100 ms beyond the round trip and with no stall of 3 s.

In `office_failure`, lookups go to `SERVICE.any`, 600 more homes are idle until 41 s, and the busiest office is killed
at 40 s. Requests that start 1 s later should succeed, at a p99 ratio of 1.5. Their floor is that of the nearest office,
and their p99 time is 127 to 138 ms.

| | `all_pull`, daemon on one core | `office_failure` |
|---|---|---|
| Seed | 306 | 307 |
| p99 ratio | 7.68 | 3.34 |
| Goodput ratio | 0.80 | 0.80 |
| Requests refused or failed | 2,332 (0.54%) | 0 |
| p99 ratio of those not refused | 3.40 | 3.34 |
| Slowest refusal, beyond the round trip | 0.88 s |  |
| Idle streams that failed, of 282,000 | 2,882 | 196 |
| Pulls that failed | 54 of 6,000 | 6 of 6,000 |
| Lowest bulk share | 0.07 | 0.30 |
| Longest bulk stall | 2.6 s | 1.1 s |
| Cores, median office machine | 0.38 / 0.17 / 0.06 / 0.15 | 0.38 / 0.18 / 0.05 / 0.21 |
| Cores, median home machine | 0.35 / 0.14 / 0.05 / 0.31 | 0.41 / 0.16 / 0.06 / 0.32 |
| Timing error p99, median and worst machine | 0.7, 51 ms | 1.2, 28 ms |

## The figures of 310b54b6

The manual gave these before [the time was measured](where_the_time_goes.md). Each office had a two-core machine and the homes shared 210, in the order in which they came.
`few_pull`, `degraded` and the release are of 60e8fbd0 with bee5b757. All runs deferred sessions, which is not the default.

| | `few_pull` | `all_pull` | `degraded` | `cold_start` | `mass_failure` |
|---|---|---|---|---|---|
| Seed | 412 | 421 | 413 | 424 | 425 |
| p99 ratio, all requests | infinite | 4.20 | infinite | infinite | 5.34 |
| Goodput ratio | 0.65 | 0.72 | 0.63 | 0.66 | 0.65 |
| Requests that met no stall | 57% | 70% | 59% | 60% | 57% |
| Their p99 ratio | 1.37 | 1.81 | 2.43 | infinite | 2.38 |
| Requests refused or failed | 0.8% | 0.3% | 1.0% | 3.8% | 0.2% |
| Idle streams that failed | 0 | 5 | 9,532 | 29,005 | 2,144 |
| Longest bulk stall | 1.4 s | 11.1 s | 4.0 s | 12.9 s | 2.2 s |
| Machines that lost over half a core | 61 | 39 | 49 | 54 | |
| Timing error p99, median machine | 6.6 ms | 2.9 ms | 8.2 ms | 6.0 ms | 8.4 ms |

Latency figures need a timing error under 1 ms. Where it was near that, commit 6874b62 gave
[1.40 to 2.18 at 0.76 to 0.83](#the-figures-of-6874b62) in the three regimes.

- In `all_pull`, the median office takes 0.40 cores and 181 MB, and the median home 0.013 cores and 19 MB. The two offices that refused streams
  had lost 0.7 and 1.3 of their 2 cores.
- In a cold start, the busiest and the starved offices refuse streams, up to 13 s late.
  When the idle streams end, 6,000 a second at the busiest office, up to five offices collapse: their sockets overflow, and open streams time out.
- In `mass_failure`, a tenth of the relays in use are killed, then paused, then cut off, and five machines with one office lose power at 45 s. The history
  checker judged 10,772 more streams (`--history-clients 200`): 60 failed although a route existed, 4 stalled for up to 3.2 s, and none violated P1 or P3.
- In `consumer_release` with `size_mb = 20` and `duration_s = 150`, 5,868 of 6,000 homes had a verified copy after 135 s, and the others were still fetching. The median
  took 104 s, against a bound of 8 s. The homes' machines were short of CPU time.
