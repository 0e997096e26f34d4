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

## Not solved

- `long_haul` (200 Mbit/s, 250 ms, 3% loss) without UDP carries 32 Mbit/s with Linux's 4 MB of `tcp_wmem`, and 149 with the 64 MB at which direct BBR carries 163.
  Its 70 requests a second share one connection, whose slow start refused streams in two of three runs. Several interactive connections would shorten both that and the blocking.
- The simulator has no TCP, so only campaigns on real daemons cover tunnels. With UDP always blocked, 130 faults gave no violation, and a longest stall of 2.5 s. With firewalls that
  changed every few seconds, P1 and P3 held but P2 did not: 23 stalls of 3 to 5 s in 230 faults, mostly just after a policer had started. Two later runs of 100 faults each had
  one episode of up to 7 and 8 s, at a home whose firewall changed around a pause of 3 s. The cause is not confirmed; the home's lateness lengthens the probe timeouts that start a dial.
- Offices do not dial: a lease relies on the kernel's receive time of a datagram, and a tunnel has none.
