# Links over TCP

## Problem

With UDP blocked, 0.2.1 failed every request and `join`. Behind a UDP policer of 2 Mbit/s it carried 0.2 MB/s where TCP carried 5.8.
The target was `bufferbloat` without UDP at half the p99 of direct TCP BBR, with 0.85 of its goodput.

All figures are from real daemons on the emulator, on four cores of a machine with a load average of 40 to 80, as p99 of T / floor at a goodput ratio.

## Where TCP enters

| Option | Verdict |
|---|---|
| Streams directly over TCP | A second transport, with its own failover and early data. Not built |
| A second `Link` per neighbour, at a TCP address | Both ends must agree on the active link, and seeds, `join` and renewal, which use no link, each need their own code. Not built |
| A `DatagramSink` that diverts one address into a tunnel | Chosen. The office sees an address change, which links already handle, and `join` took ten lines |

`TcpFallback` and `ThrottleDetector` decide, without I/O. `Link` only has to know that its path is TCP: there a lost segment looks like a round trip of
queue for everything behind it, and the other lane's packets look lost. So it resets its path state at each move and measures neither.

## What each step gained

`firewalls/udp_blocked`. Direct BBR has 29 to 32 at 0.94, with a median of 206 ms.

| Step | Result |
|---|---|
| Two lanes, `TCP_NOTSENT_LOWAT` of 32 KB, BBR | 10.5 at 0.90; median 135 ms. Without bulk 3.9, and without loss 7.0: BBR's own queue was the larger part |
| Cap the bulk lane's pacing rate by the kernel's RTT (`TcpRateLimiter`) | 6.4 and 7.5 at 0.87, and a third run with 36 refusals; median 64 ms |
| Restart BBR on the interactive lane every few seconds | 3.6, 4.6 and 9.2. PROBE_RTT had held that lane at four segments for 200 ms in every 10 s |
| Restart only outside loss recovery | Eight seeds: 3.3 to 3.8 at 0.85 to 0.87. Before, about one run in five had 9 to 17, and a trace showed BBR leaving startup at 7 Mbit/s after a restart with a window of 16 |

The limiter reads `TCP_INFO` instead of the link's delay reports, which include the socket's queue and the wait for retransmissions. What remains
is the no-bulk figure: one lost segment in a hundred blocks the lane for a round trip.

## Wrong guesses

- **The limiter trusted `tcpi_min_rtt`.** With 10 ms of jitter the goodput ratio was 0.18. The base is now the lowest *smoothed* round trip, and the limiter stops capping
  for 10 s once the rate is 28% below its peak: 0.81 at 10 ms, and 0.83 at 25 ms. Beside a TCP download (`household`) the ratio is 0.78.
- **A tunnel took a full office uplink from a UDP home**, whose share was 0.10. The uplink's shaper needs two links that see one queue, and TCP links gave it no samples.
  They now give those of under 15 ms: 0.6 to 0.8 (`firewalls/udp_blocked_at_one_home`). The UDP home's p99 is 1.6 to 1.8, against 1.4 when both use UDP.
- **Admission took TCP's stalls for overload**, and its limit never recovered, because delay stayed high. On TCP it now ignores delay, and the lane absorbs a stall of 1.5 s.
  Refusals in `head_of_line` fell from 19-130 of 760 to none.
- **One replay window for both lanes.** A lane lags the other by up to its rate times several round trips, which exceeds 2,048 packets on long fast paths. A packet from a
  tunnel now also passes if its number exceeds every earlier one of its kind. The gain was not measured by itself.
- **Trying UDP again by moving everything there.** With 5.6 Mbit/s of requests behind a 2 Mbit/s policer, each retry refused hundreds of streams. There is now no retry under such a load.
- **Loss and a low rate alone started a trial.** So did the start after a return to UDP, and TCP won against that start. The rate must now be steady.
- A rule without loss, "far below the trains' rate", was rejected on paper: every home of a busy office would try TCP.

## Moves

The longest gap in a pull, a push or an echo when UDP was blocked, in 30 moves: 0.3 to 1.1 s at a round trip of 40 ms, and 1.1 to 2.0 s at 220 ms. The return took 0.4 to 3.6 s.
At 220 ms the UDP link then needs several seconds to regain its rate. A policer was left after 0.9 to 1.4 s.

## Failover

The campaign with `--tcp` stalled streams for over 3 s about once in 20 faults, where UDP took at most 2.3 s. Traces of circuits, dials and `TCP_INFO` showed these causes:

| Cause | Evidence | Change |
|---|---|---|
| TCP delivers late what UDP loses, so an outage becomes a round-trip sample | Upper bounds of 1 to 3 s on routes of 100 ms; a circuit through a killed office failed after 3.4 s | The first timeout is at most the lowest round trip plus 200 ms, and the second adds the link's own round trip |
| The margin for TCP's retransmission also delayed the first timeout, whose probe is what lets TCP detect a lost last segment | 0.85 s each | Only the second has it |
| Only a link's second unanswered probe started a dial, with a backoff of up to 8 s | 1.4 s from a reset to the next dial | Any datagram to a silent office dials, with a backoff of a sixteenth of the silence |
| Each link found a new firewall by itself | Four links took until 1.5 s after the first | The first tests the others |
| A bulk lane stayed in BBR's startup, because its samples were limited by the sender | 28 Mbit/s and 1,500 segments in flight on the last path, of 10 Mbit/s | While a queue overflows, the rate is at most 1.15 times what arrives |
| The kernel's backoff, and an MTU of 1,280 without ICMP | Timeouts of 4 to 8 s; a lane that never moved again | `TCP_RTO_MAX_MS` and `TCP_MAXSEG` |

Episodes with a stall of 3 s, in runs of 100 faults. Three or four campaigns shared four cores of a machine with a load average of 60 to 100, so part of each count is the host's.

| | `--tcp` | `--firewalls` |
|---|---|---|
| Before | 19 in 400 faults; longest 6.7 s | 13 in 300; 8.3 s |
| All but the first row and `TCP_RTO_MAX_MS`, on busier cores | 11 in 200; 5.9 s | 6 in 200; 10.4 s |
| All | 4 in 600; 3.7 s | 13 in 400; 5.6 s |
| Of those, unseen seeds that ran side by side, before and after | 10 and 2 in 200 | 4 and 4 in 100 |

So the first row is probably most of the gain; the others were not measured by themselves. `udp_blocked` did not change: five pairs of runs had 3.4 to 4.7 at 0.64 to 0.86, against 3.1 to 7.3 at 0.50 to 0.86 before.

Those runs capped the rate behind *any* queue of 50 ms. Beside a TCP download (`household` without UDP), that lowered the goodput ratio in three of three pairs, from 0.50-0.64 to 0.30-0.53, and 1.35 times what arrives still gave 0.40 and 0.56. So the cap now also needs
one retransmission for eight delivered segments. With that, 200 faults had one episode, of 4.2 s. Five more pairs of `household` had 0.24 to 1.04, against 0.26 to 0.96 before, with means of 0.49 and 0.67.
Three further runs of the old code had 0.29 to 0.39, so that machine could not decide whether a loss remains. Letting the first timeout follow the link's round trip too, against false timeouts behind
another program's queue, gave 0.29 to 0.50 there and four episodes in 140 faults, and was dropped.

## Not solved

- `long_haul` (200 Mbit/s, 250 ms, 3% loss) without UDP carries 32 Mbit/s with Linux's 4 MB of `tcp_wmem`, and 149 with the 64 MB at which direct BBR carries 163.
  Its 70 requests a second share one connection, whose slow start refused streams in two of three runs. Several interactive connections would shorten both that and the blocking.
- The simulator has no TCP, so only campaigns on real daemons cover tunnels.
- After an endpoint's outage of 15 s, its backlog of requests fills the interactive lanes with up to 448 KB each, and acknowledgments and probes wait behind it. That was the one stall with `--tcp` that
  was traced after the changes above. Urgent frames could pass that backlog.
- Eight of the nine stalls with `--firewalls` that were matched to their faults were at a home behind the policer of 2 Mbit/s, of which the campaign's requests take about 1.6. In the four that were traced, the link that carried the streams stayed on UDP: the detector
  needs three steady windows at one peer, which failovers keep interrupting. A decision for the whole home, instead of each peer, may be needed.
- Offices do not dial: a lease relies on the kernel's receive time of a datagram, and a tunnel has none.
