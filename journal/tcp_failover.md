# Failover over TCP, and the policer of a whole home

## Problem

The campaign's `--tcp` and `--firewalls` [missed P2](stream_check.md) by up to 2.6 s, and had refusals that named `route_mbit=0.0`.
A temporary patch logged each session's circuits, `TCP_INFO` of each lane, and the detector's windows.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| A bulk lane on the path of 220 ms stayed in BBR's startup. The limiter waited 25 round trips, and the home's other lanes took the queue for another program's | 23 Mbit/s into an uplink of 10 for 2 to 6 s. Lanes of 45 ms then had 250 to 340 ms, and a new one sent 14 segments per round trip | `LongQueueDrain`. The p99 of those lanes' round trip fell from 260-340 ms to 150-190 |
| Each interactive lane buffered 448 KB, which every failover sent again | After a pause of 15 s, three lanes held that much in turn, and probes waited behind it | Data waits in its session. A full lane to a silent peer drops |
| `route_mbit=0.0`: a window that a TCP stall had closed was measured as the route's capacity | 210 KB waited for 19 ms, at a "rate" of 0.03 Mbit/s | `TcpBacklogFilter`. The lanes' buffer had hidden only the backlog that passed the window |
| A tunnel that answered after an outage cancelled its replacement | It resent 54 old segments and 34 KB from a window of one, for over a second | It is replaced after a long silence |
| A link's smoothed round trip included its lane's backlog | A cut relay counted as silent after 1.8 to 2.2 s | Silence follows the lowest round trip |
| The policer's detector needed a steady rate at one office | Homes stayed on UDP for over 10 s at 60 to 100% loss | One detector for the home. Lasting loss of 20% suffices |

Only the first two and the last were measured by themselves, and the first two only together.

## Results

Episodes with a stall of at least 2 s and 3 s. Three or four campaigns shared four cores of a machine with a load of 45 to 130.

| Mode | Code | Faults | 2 s | 3 s | Longest |
|---|---|---|---|---|---|
| UDP | Before | 200 | 3 | 0 | 2.7 s |
| `--tcp` | Before | 200 | 12 | 0 | 2.8 s |
| | The first two changes | 400 | 10 | 0 | 2.7 s |
| | All; seeds 9201, 9301, 9601, 9603 and 9604, on busier cores | 1,000 | 31 | 4 | 4.1 s |
| `--firewalls` | The first two changes | 400 | 34 | 10 | 7.5 s |
| | All; seeds 9602 and 9605 | 400 | 28 | 2 | 4.3 s |

So `--tcp` has half as many stalls of 2 s, but **these runs do not show that stalls of 3 s became rarer**: the old code had them here only on saturated cores, where the new code has them too.
The last two sets also had an error that was 3 ms late, six refusals without an announced overload of a CPU, and 21 with one.

`firewalls/udp_blocked`, eight pairs side by side: a p99 / floor of 3.4-3.8 at 0.86 before, and 3.5-4.2 at 0.85-0.86 after. Of 13 other runs of the new code, four on saturated cores and one beside campaigns had 8 to 44; five of the old code beside campaigns had none.
In one trace, BBR had left its startup at 1.7 Mbit/s after a restart. `household` without UDP, two pairs: 0.73-0.80 before, and 0.77-0.80 after.

## Wrong guesses

- **Halving the rate once does not drain a shared queue.** Each lane's highest rate dates from another time, so the halves can add up to the capacity. In the fluid model, the queue then stood for 10 to 59 s.
- **Lanes that test a foreign queue at different times each find the others.** They now test at the same instants.
- **The detector's old conditions, applied to the whole home, were mostly wrong**: 13 of 19 trials had no policer, and one home then stayed on TCP for good. An outage's losses arrive in one window, so two are now needed. Then 4 of 26 had none, all after a real one.
- **Requiring loss in the window that starts the trial**, to confirm a policer, made `udp_throttled` retry UDP under its requests, with a p99 of 34 to 39. Extreme loss now confirms it too.
- Eleven campaigns on four cores fail over UDP as well. One needs about 0.8 cores.

## What stands in the way

In three traced stalls of the final code, two relays failed within about a second of each other, and in two of them the home had just resumed from a pause. Each failover still takes 1.1 to 1.5 s: two timeouts, each with TCP's
200 ms and the margins for lateness. The 300 streams of a pause of 15 s need over a second of the uplink as well, and new tunnels their slow start. The link now knows of a failed first hop after 0.3 s,
so the next step is to let that fail its circuits, or at least start the race. It was not tried.
