# The CPU time of a large office

## Problem

The busiest office took a whole core in 0.1.0, and collapsed on a two-core machine that it shared with
the test bed. A program that did only the unavoidable work took 0.27 cores, so the target was 0.4 of
0.1.0. We reached 0.54: 0.50-0.54 cores against 0.93-0.99, alternated, at the same goodput ratio of
0.72. The p99 latency ratio rose from 1.09 to 1.12. [cpu.md](cpu.md) has the earlier work.

`vantage-office-load` reproduces the load. In 0.1.0 it caused 75,000 system calls and 6,500 context
switches a second, and 18% of the profile was waking threads and being woken.

## Each change by itself

Eight variants ran at once on one 32-core machine, four times. That makes all figures a fifth higher
than alone, but they repeat within 0.02. The base has a 1 ms interval with two loop iterations in it.

| Variant | Cores | p95 of T - floor, ms | Decision |
|---|---|---|---|
| Base, and a second copy of it | 0.64, 0.64 | 5.6, 5.3 | |
| Without larger bursts | 0.70 | 5.5 | Bursts kept |
| An interval of 0.5 ms | 0.73 | 4.5 | Only from 100 to 200 peers |
| One iteration per interval | 0.60 | 6.2 | Kept |
| Without prefetching a packet's link and circuit | 0.64 | 5.2 | Prefetching deleted |
| Huge pages for the heap | 0.61 | 5.3 | Dropped: a first touch can block for 7 ms |
| Link-time optimization | 0.63 | 5.6 | Dropped |

The other changes were measured on a busy machine, once each.

| Change | Result |
|---|---|
| Sleeping to the next 1 ms tick, with helper threads only from 0.8 cores | 0.70 cores beside 0.92; 900 context switches and 36,000 system calls a second |
| No acknowledgment or report for an unneeded repair packet | 1,470 such packets a second became 110 |
| No report for the reply to a control message | 1,140 became 110 |
| Expanding a packet key on use, instead of three OpenSSL contexts per circuit | OpenSSL from 5.8% to 4.9% of the profile, and 15 MB less |
| Timer indices in an array; timers cancelled once nothing is in flight | The heap from 1.9% to 0.8% |
| The request completes the TCP handshake | `connect` and `send` together from 10-12% to 10%: within the noise |
| Periodic timers on a shared grid | With the rows above, a home with 40 sessions went from 0.021 to 0.017 cores. Not timed alone |

The interval follows the number of peers heard. CPU load would feed back on itself, and a packet rate
would slow one fast LAN client to a round trip per tick.

Larger bursts first applied on every shared uplink. That cost `slow_link`, `churn` and `shared_cpu`
0.006-0.007 of their goodput ratio (four simulated seeds), so they now need hundreds of links or a
short CPU. A pull of 1.2 Mbit/s sends 4.2 packets per burst instead of 2.9.

## A server's send buffer

30 loopback connections, read 8 KB at a time. Each cell is the data that one holds, and the CPU time
of a read.

| `TCP_MAXSEG`, `SO_RCVBUF` | CUBIC | BBR |
|---|---|---|
| Unset, 256 KB | 4,587 KB, 6.1 us | 4,572 KB, 7.3 us |
| 32,000, 48 KB | 638 KB, 5.8 us | 1,700 KB, 8.7 us |
| 15,600, 32 KB (chosen) | 335 KB, 6.7 us | 859 KB, 8.9 us |
| 7,400, 32 KB | 285 KB, 7.5 us | 863 KB, 10.2 us |
| 3,400, 24 KB | 234 KB, 9.4 us | 717 KB, 15.0 us |

We first chose the last row by its memory alone. `recv` went from 2.5% to 6% of the office's profile,
because each window update runs the server's transmit path in the reader. Even the chosen row took an
unshaped sender from 3.6 to 2.4 Gbit/s per core. Enlarging the receive buffer of a fast connection
brought it to 3.2. The segment size cannot be raised after the handshake.

## The test bed

At 12,000 packets a second, half of the emulator's time is waking the daemons that it writes to. It
took 0.41 cores for 100 nodes, and their load generators 0.29, so those stayed as they were. The tunnel
between machines is now polled, and holds a batch until 24 ms before it is due instead of for at most
30 ms. Neither was timed on real machines.

## Wrong guesses, and what is left

- Tracking a packet once, where link and circuit coincide, was not built. Reports already ride on
  acknowledgments, so it would save no packet, and the circuit's own tracking is about 2% of the profile.
- The erasure encoder's extra copy stayed: all of closing a block is 0.8%.
- intel-ipsec-mb was not tried, because it runs only on x86-64.
- One series measured 0.19 cores. That office had not caught up, and refused every stream.
- The profile is flat: about 24% is TCP to the service, 14% `sendmmsg`, 4% `recvmmsg`, and half is user
  code with no function above 2%. A peer's link, neighbour, session and circuit still take 10 KB.
  Keepalives, probes, status polls and load queries are 2,100 exchanges a second with cold state.
- `head_of_line` stayed at 31 CPU s/GB. Its office wakes 2,300 times a second and its home 1,300, for the
  pacing tick and for paced replies. A coarser tick would add to the queue.
