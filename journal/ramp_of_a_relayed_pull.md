# The ramp of a relayed pull

**Problem.** Two tests showed one weakness. In `DistantPullsMove…`, a pull that moved to a relay reached half of its rate in 6 s, and the move was undone on 3 seeds
of 5. In `RouteAndRateReturn…`, a relayed pull needed over 4 s to use a downlink whose rate had returned, in 4 of 54 placebo runs.

**Causes,** from a log of each controller's samples:

- The circuit's window stopped its fast growth for two round trips at any sample with 10 ms of wait. A reply of 250 KB every 0.5 s makes bulk wait 50 ms in the relay, so the
  window grew by 4% per round trip from 90 KB to 1.2 MB.
- The relay's link had only what that window released. Its probes ran out of data, measured less than its rate, and so ended its startup. The next one came 2 s later.

| Each alone, unless it says otherwise | Distant pulls: moves kept of 6; goodput ratio | Rate's return, 24 seeds: lowest part of the link in the second and third second; goodput ratio |
|---|---|---|
| Before | 2; 0.83 | 0.33; 0.870 |
| The circuit is paced at 1.25 instead of 2 windows per round trip | 0; 0.80 | |
| A queue counts once it has stood for half a round trip | 6; 0.86 | |
| For a whole round trip | | 0.31; 0.874 |
| A probe without data never ends startup | 2; 0.84 | |
| Both of the last two | 6; 0.89 | 0.77; 0.881 |
| **Both, but such a probe is one of three attempts** | | **0.73; 0.879** |

With the last row, `RouteAndRateReturn…` fails in none of 54 placebo runs. The unbounded form would keep a link that waits for its node's uplink in startup, sending mostly probes. Six attempts were no better than three.

**Wrong guess.** The relay received bursts, so smoother pacing seemed the remedy. It starved the probes further.

## Tests that are strict again

| Test | State |
|---|---|
| `DistantPullsMove…` | The limits of 0.2.1, on each of five seeds |
| `PullsThatShareANarrowPath…` | As in 0.2.1. Its rise from 32 to 45 ms was noise: on 30 seeds the median is 40 ms here and in 0.2.1, and 1 seed exceeds the limit against 3 |
| `RequestsOnALinkDoNotCount…` | The queue's limit holds at each of 80 instants instead of one. The total rate is a mean, because each probe exceeds the capacity by design |
| `SixfoldOverloadTest/Direct` | Unchanged. Its 2 failures in 30 placebos did not recur: none of 30, before or after |
| `test_latency_promise_check…` | Scenario 2 again |
| `test_deep_drop_of_a_relay_rate…`, case 435 | Required again, after [a fix](bug_incast_delayed_unreachable.md) |

The unit tests added since 0.2.1 ran against 17 planted faults in `HopRepair`, `TcpRateLimiter`, `IncastMonitor`, the budget for copies, `DownlinkAllocator` and
`ShallowDownlinkEstimator`. Each test caught at least one, and three faults passed all. A cap that never rises and a sender limit that starts at once now have tests. A base
round trip that stays low after competition has none.
