# Scheduling by attained service

## Problem

A stream was bulk above 48 KB or 2 Mbit/s. On real daemons of 0.1.0, a 20 Mbit/s display beside four pulls
was 2.8 s late at p99, because its fair share was under its rate. Simulated replies of 64 and 250 KB took
2.6 and 3.8 times their floor, for three separate reasons: an equal share with each pull, a round trip for
every loss, and a round trip for credit beyond 64 KB.

Ratios are p99 of T / floor. Figures are simulated and from one seed unless stated.

## Where such streams go

| Option | Outcome |
|---|---|
| A larger interactive allowance | Not built. A relay has one FIFO per priority, so lookups would wait behind 1 MB, and admission would take a display for an overload |
| A high weight at bulk priority | Not built. No repair packets, the same FIFO as pulls, and a fixed weight means little beside 500 pulls |
| **A fourth priority**, with repair packets and a credit overdraft | `large_replies` 3.80 at 0.937 to 1.30 at 0.928 (three seeds). `--set large_message_priority=false` is the old design |

I did not measure the order, the repair packets and the overdraft apart. A larger initial window would
let every stalled reader hold 1.25 MiB. The overdraft is bounded per session, and the receiver can end it.

## Telling a pull from a reply

| Option | Outcome |
|---|---|
| Attained service alone: each pull's first 1.25 MiB has priority | `churn` 1.21 at 0.875 became 1.49 at 0.839; lowest share 0.72 became 0.44 |
| **Also read 1.25 MiB ahead** | The eleven older scenarios and `shaper` give the same results with and without the priority |

A real server supplies data over some milliseconds, so a real pull still sends a little as a large message.

A display that is demoted once never recovers, because as bulk it is always backlogged. At a cold start
it is backlogged before it has ever been idle. So the evidence is the writer's pauses, not the wire's.

A pull that its server paces is a display, as far as any scheduler can tell. Likewise one client that
fetches 250 KB in a loop is both a pull and a user of large replies. I considered letting a message
inherit the service of one that had just finished, and rejected it for that reason. The limits are duty
cycles instead: two thirds for a stream, and half for a session's messages together.

### Narrowing what a pull can gain

Those duty cycles let a loop of 250 KB streams run at nearly its unloaded rate, and each paced stream had a
limit of its own. The aim is that priority changes when bytes leave, but not a long-run share.

| Option | Outcome |
|---|---|
| One token bucket for all large messages, at a bulk stream's rate | Not built. `large_replies` on 50 Mbit/s offers 10 Mbit/s against a share of 9, so every reply would be bulk, although open-loop requests gain no bytes from priority |
| Tell a display by its cadence, or by input on its stream | Not built. The benchmark's display has no input and drops no frame, and a pull can write at 60 Hz |
| **That bucket only for successors**, whose message starts as another ends | Built. Poisson arrivals at 11 a second are successors by chance about a quarter of the time, which their share covers |
| The same within one connection | Not built. A VNC viewer is exactly such a loop |
| **One duty cycle for all self-paced streams**; the newest yields | Built. Yielding by rate would hit the display first |
| **60% instead of two thirds** | A pull paced at 30 of 50 Mbit/s falls from 30 to 9.3; one at 27 still passes. By calculation, half would demote the 20 Mbit/s display at 3% loss |

Mbit/s beside four pulls on 50 Mbit/s and 40 ms, where a fifth stream's share is 9.3:

| Client | Without the pulls | Pulls from the same office | From another |
|---|---|---|---|
| Loop of 250 KB streams | 23.7 | 8.4 | 13.6 |
| With pauses of 20 ms; of 50 ms | 19.2; 14.8 | 8.4; 14.4 | 9.9; 13.5 |
| Loop of 1 MB streams | 22.9 | 8.7 | 9.1 |
| Four loops of 250 KB (share 23) | 44.3 | 21.5 | 18.3 |
| Paced at 27; 30; 34 | Their rates | 27; 9.3; 9.3 | 27; 30; 27 |
| Three paced at 14 (share 20) | 42 | 24.4 | 26.9 |

The two demands conflict for a stream that is paced between its fair share and about 55% of the route. A
display of 20 Mbit/s beside four pulls on 50 must get twice its share, and a pull that makes the same writes
cannot be treated differently. With a single competing pull the range is nearly empty.

Two tests that first passed failed after unrelated changes of timing, and both showed real flaws. A request can
overtake the last acknowledgment, so a message's end is now also predicted. And a display used up its own 6 s
while it waited behind the paced pulls, so their suspension now clears its service.

## Stalls

First in, first out within a level stalled a stream for 7.5 s in a fault seed where the route carried
14 packets a second. Three changes together removed that: a packet for each waiting message every 300 ms,
the same floor for bulk, and a bound of one round trip on the wait for a block's repair packets. Over 400
other seeds the longest stall has a p99 of 1.48 s, and 1.51 s without the priority.

## Pacing

Without bulk, a link's rate says nothing about the path.

| Pacing, with the new link controller | No bulk: 250 KB, 1 MB | Office's uplink full | Another office fills the downlink: 64 KB, 250 KB |
|---|---|---|---|
| Overdraw the link's budget by a fifth of a round trip, and demand 64 shares | 1.86, 1.98 | 3.98, 14.2 | 5.5 at 0.83, 8.3 at 0.78 |
| **A separate excess up to the capacity, deducted like requests** | 1.16, 1.24 | 1.17, 1.10 | 1.6 at 0.86, 5.4 at 0.83 |

Wrong guesses:

- Charging the excess to the link's budget. It was then always in debt, no bandwidth probe started, and a
  real display was 4 s late.
- Using the link's token-bucket rate as the capacity. Application-limited flights made it 4-9 Mbit/s.
- Using a fraction of the bandwidth's upper bound under jitter. Lookups went from 1.18 to 1.67.
- Dropping the 64 shares altogether. A display that started beside another office's pulls never caught
  up. They now apply after 1 s of backlog.

The last column is a real conflict, because the other office learns of a reply a round trip late:

| Excess after the burst, of the downlink's capacity | 250 KB | 1 MB | Lookups | Goodput ratio |
|---|---|---|---|---|
| None, as bulk (old controller) | 9.0 | 10.0 | 1.03 | 0.88 |
| **15%, of the lower rate that trains show** | 5.4 | 6.0 | 1.24 | 0.85 |
| 15% | 3.6 | 5.3 | 1.31 | 0.82 |
| 30% | 2.4 | 3.6 | 1.48 | 0.81 |
| 100% | 2.1 | 2.5 | 1.96 | 0.79 |

Lookups are the main job, so they won. [Preemption](preemption.md) later removed most of this conflict.

## Requests within a download

Real daemons at 100 Mbit/s, 60 ms and 0.5% loss; median in ms at Mbit/s, one run each.

| | HTTP/2 | ssh |
|---|---|---|
| Plain TCP BBR | 350 at 92 | 170 at 87 |
| 0.1.0 without its sysctl | 475 at 94 | 173 at 92 |
| Small service sockets, and 5 ms of unsent data instead of 30 | 225 at 91 | 171 at 91 |
| **Also repair packets** | 157 at 86 | 133 at 87 |

I expected buffers to be the whole delay. But at 8,000 packets a second some packet is always missing, and
every reply waited for it. ssh's own window of 2 MB caps its delay, which hid the smaller buffers. The
remaining 80 ms are the server's send buffer, which BBR keeps at 0.9 MB.
