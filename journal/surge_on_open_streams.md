# A surge of requests on open streams

**Problem.** At full scale, offices collapsed when 6,000 idle streams a second ended, and open streams timed out. We took that for the cost of
closing. But each such stream ends with a request, which no admission control can refuse.

## Where the time went

`vantage-office-load` woke 12,000 idle streams within 2 s at an office that shared its core with a busy loop. Serving and closing streams took about a seventh of
its profile, and sending 37%. In the fourth second it dropped 9,800 datagrams as stale and handled 8,000. It sent 17,500:

| Packets | Per second | Cause |
|---|---|---|
| Circuit probes | 6,950 | 1,900 answered a home. The others followed the office's own timeouts |
| Link probes; MTU probes | 2,700; 600 | The same |
| Everything else | 7,200 | |

The office timed out on acknowledgments that it had dropped itself. Where homes relay, as in the simulator, their races of routes then
became half of its input.

## Changes

Simulated as in `test_surge_of_requests_on_open_streams_fails_no_stream`: 300 homes wake 3,600 streams within 1 s, at 700 us per datagram.
About 500 streams are refused when they open, in every row.

| Cumulative | Streams that timed out | Seconds of overload |
|---|---|---|
| Before | 780 to 912 in three seeds | |
| No probe and a late retransmission while the node drops input; acknowledgments and reports wait for the reply (not measured apart) | 1 in six seeds | |
| The backlog of a pause does not count | 2 to 17 in four of twelve seeds | 11-14 |
| No lone link reports (not kept) | 3 to 12 in three of twelve | 10-14 |
| Instead: no new relayed circuit for an opener that was heard within 4 s | None in twelve | 7-9 |
| The same whether it was heard or not (not kept: it would prevent every failover) | None in twelve | 6-8 |

**A regression on the way.** The second row took any stale datagram for an overload. An independent, model-run check paused a real office for 0.5 to 5 s, and
a lost reply then waited 2 s in five of twelve pauses. Now only a datagram that arrived after the first drop counts, and the longest wait is 0.87 s, as before.

**The real office**, without relays, on a machine with a load of 60 to 200:

| | Slowest request on an open connection, s | Streams `unreachable` |
|---|---|---|
| Before, four runs | 6.0, 6.6, 6.9, 9.1 | 65, 41, 214, 284 |
| The second row, one run | 5.2 | 37 |

In six later runs, compilers shared the cores, and the simulated homes fell behind real time by 42 ms or more. Open streams timed out in both builds: 36 and 0 before, and 0, 1,790, 81
and 0 with all changes. Such runs do not measure the office; 0.2.1 failed even without a surge then. **So the final code has no valid run on a real office.**

## What stands in the way

- An office that needs over `stall_timeout_s` of CPU time for the surge still fails streams. Its drops are random, so some home hears nothing for that long.
- Homes still probe, up to twice a second each. Only they could stop that, and they learn of the overload from an office that drops most of their packets.
- Refusals in a cold start are unchanged. Handshakes and the first streams exceed two cores ([cold_start.md](cold_start.md)).
