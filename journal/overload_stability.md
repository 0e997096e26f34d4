# Stable overload

**Problem.** An office with 6,000 homes that was half busy at 10 us per datagram failed 99% of its lookups
at 20 us. 100 real daemons that started on one core refused 97-100% of requests for the whole run. The
[earlier design](overload.md) had a detector per bottleneck, one overload bit, and timeouts that changed at
256 members.

"Quarter" below is `busiest_office` with 1,500 homes, a quarter of the uplink and four times the cost per
datagram; it takes 30 s. "Sweep" is `simulator.sweep_overload` with seeds 1-3, which guided the work.
[docs/overload.md](../docs/internals/overload.md) has seeds that did not. The link controller and the cost per packet
changed during this work, so rows that are far apart are not a paired comparison.

## The loops

A census of the office's packets by type, once a second, showed each of these.

| Lateness caused | Because | Bound |
|---|---|---|
| Retransmissions and probes | Round trips subtract the acknowledgment's delay and use kernel timestamps, so no timeout ever saw a wait for the CPU | Timeouts add the announced lateness |
| Link reports of their own, a sixth of all packets | A turn read 512 datagrams and sent 192 urgent ones, so reports timed out before the acknowledgment that could carry them | A turn sends up to 1,024 per priority |
| Copies, races, reconnections | Each timeout starts them | The retry budget |
| MTU probes, 700 a second | Loss at the full socket looked like a black hole | Not counted while the peer is late |
| Copies of whole uploads on the standby, 400-500 packets a second | A relay's queue caused timeouts, and the standby led into the same downlink | None while uploads queue |
| Record lookups, 7,000 a second | Our own fix: all homes resumed their postponed searches when the office stopped throttling | A random delay of up to a minute |

| Cumulative; quarter, refused streams in the whole run | 20 us | 30 us |
|---|---|---|
| Before | 5,128, and 4,600 failures; no recovery | Not run |
| Graded lateness, retry budget, a limit on bulk | 1,042 | 6,048, and 6,700 failures |
| Larger turns, background work yields, the simulator spaces a turn's packets | 321 | 4,641 |
| `AdmissionController` for the CPU | 0 | 8,360 |
| The node stays late while it refuses | Not run | 2,267 |
| The prober's remaining lookups yield; fewer packets per request; the new link controller | Not run | 58 |
| Random resumption (full scale; before it, 826 and 268) | 0 | 0 |

The changes within a row were not measured apart. The fourth row was worse than the fixed threshold that it
replaced: refusals shortened the delay, and bulk and discovery then took the time that they had freed.

**Wrong guess:** the quarter runs showed the burst of lookups, and we dismissed it because it passed in a
second without an error. At full scale it refused streams at an office that was 75% busy.

## Daemons that share a core

`shared_cpu`, one run each on a busy machine, so differences under about 0.4 and 0.1 are noise.

| Cumulative | p99 / floor at goodput ratio |
|---|---|
| Before | 4.9 at 0.45 |
| A limit on bulk that aims at a wait of 5 ms | 2.9 at 0.67 |
| At 1.7 ms | 3.2 at 0.35 |
| A 4 ms pacing tick, and reads every 14 ms | 2.9 at 0.37 |
| Batches of 12 ms per link; a lower floor | 2.3-4.6 at 0.22-0.35 |
| Increases of 1% instead of 3% per 30 ms; batches of 20 ms | 2.0-2.8 at 0.37-0.41 |
| With the cheaper event loop and the new controller | 1.5, 2.1, 2.4 at 0.54, 0.40, 0.33 |
| The read timer stays armed between batches (paired with the row above) | 1.8, 1.7, 1.7 at 0.58, 0.46, 0.56 |

Lowering the rate alone gained nothing: the core stayed full at half the goodput, because wake-ups cost more
than bytes. A saturated core batches by itself, which is why the old code's goodput is no lower (0.59, 0.48
and 0.80 at 4.8, 4.8 and 3.7, beside the three runs in the manual). The wait also jumps from under 1 ms to
20 ms within a few percent of load, so fast increases oscillated.

A higher target delay buys no goodput, because the daemons keep the core 90-97% busy at every target.
Three seeds each, side by side on a machine that was about 25% busy:

| Maximum delay | p99 / floor | Goodput ratio |
|---|---|---|
| R / 24, at least 1.5 ms (kept) | 1.52, 1.74, 1.48 | 0.46, 0.46, 0.42 |
| R / 14, at least 2.5 ms | 1.70, 1.72, 1.88 | 0.50, 0.54, 0.40 |
| R / 10, at least 3.5 ms | 2.26, 2.12, 2.62 | 0.46, 0.50, 0.26 (the core was 77% theirs) |

With the whole test bed on two cores, the limit changed neither `head_of_line` nor `long_haul`. It moved
`herd` from 4.0 at 0.31 to 2.1 at 0.13.

## One admission controller

| Question | Options | Choice |
|---|---|---|
| Overload or burst | A queue that grows. Or arrivals above the service rate | Arrivals. They can be judged in retrospect once the rate is known, and a pause of the shaper does not hide them. With pauses at the openers, an uplink at 10 times went from 6.5 s to 1.7 s, and from 0.37 served to 0.72 |
| While the queue drains | One probe stream per second. Or a pause of predicted length | The pause. Homes that open a stream every 5 s were never throttled by probes |
| Uploads into one downlink | Each opener's route controller counts its bytes in flight. Or a small allowance per episode | The allowance. The controllers learned a nineteenth of a flood as their capacity, and kept it |
| Refusals at the onset | At once. Or only at openers for 0.7 s | The latter: the former were up to 0.2 s late. It adds about a round trip of arrivals to the queue |

Failures on the way:

- **Replies hid in the link pacers.** A pacer had credit for three packets, so a slow loop sent three per
  link and turn. Turns stayed short, the CPU looked healthy, and 40 route controllers took the blame. The
  credit now covers the turn's delay.
- **A full socket hides arrivals.** At 10 times the CPU's rate, one seed never passed the test of three
  intervals, and failed nearly everything for 14 s. A queue that lasts is now enough.
- **The uplink's shaper forgot its rate** after 10 s of refusals, because nothing waited for it. At
  50 Mbit/s that cost a p99 of 1.45 instead of 1.11.
- Refusing a stream that has itself waited three times the target, with gentler decreases and a node that
  stays late, took the CPU's p99 from 1.6-1.8 to 1.3. A lower target had gained nothing.
- No copies behind a relay's queue took relayed uploads at twice the rate from a steady p99 of 21 to 1.7.
  Demoting a backlogged circuit after 10 s instead of 1.5 s, and longer timeouts, had not been enough.

One class replaced four, but the code did not shrink: 1,037 lines against 996, now including the CPU.

## Scaled studio

`--scale 0.1 --cpu-us 60`, one run each, before the last few changes. The second figure is 0.1.0.

| | Refused streams | Accepted 10 KB lookups, p99 / floor | Goodput ratio | Longest stall |
|---|---|---|---|---|
| `mass_failure` | 0; 8,851 | 1.42; 20.7 | 0.49; 0.20 | 1.2 s; 24 s |
| `cold_start` | 4,841; 31,559 | 2.08; 4.12 | 0.46; 0.25 | Refused pulls never start |

## Open

- Many uploaders at 4 to 10 times a downlink's rate wait up to 5 s, or 10 s through a relay. The server has
  seen only the first 30 ms of the overload when it would have to act. Openers could refuse the streams
  that have not left yet, but streams share a circuit by least service, so nearly all have.
  [Later work](many_uploaders.md) took another way.
- On a shared core, the office with the most requests measures the longest waits and gets the least bulk.
- Other programs' load on a core looks like the daemons' own, and slows bulk down to its floor.
