# `vantage-office-load` reported a healthy office as unreachable

**Found by** an independent, model-run test, whose runs on starved cores had 500 and 5,292 `unreachable` errors. Earlier runs had [five or six](bug_lost_session_rejections.md).

**Cause.** The simulated homes share the machine. When their threads fall behind real time, the office's answers arrive that much later on the homes' clocks. The timing error counted only
packets that reached a thread after their time, which never happens to a thread that lags.

6,000 homes with a ramp of 10 s, one run each:

| Cores | Build | `unreachable` | `overloaded` | Homes behind by |
|---|---|---|---|---|
| Homes and office share two | 0.3.0 | 3 | 6,920 | Not measured |
| | 0.4.0 | 385; 206 | 614; 9 | Not measured; 0.7 s |
| | 0.4.0, with logging that slowed the homes | 10,704 | 182 | Not measured |
| The homes have four. The office shares one with a busy loop | 0.3.0 | 0 | 3,759 | Not measured |
| | 0.4.0 | 0 | 6,953 | 0.04 s |

In the run with 10,704 errors, no datagram waited over 0.1 s at the office, and it dropped none. It received a third of the packets. 0.3.0 probably escapes because its early refusals relieve the homes.

**Fix.** The program prints how far the homes have lagged. The daemon is unchanged.

**Open.** A lag of 0.7 s is less than the 2.8 s of the error, and we did not trace how the homes' controllers amplify it. The five or six errors have not recurred, so their cause is not shown.
With the office alone starved, 0.4.0 refused more streams than 0.3.0 in that one run. In the simulator, with every process stalled for 30% of the time, 0.4.0 had 20 `unreachable` of 623 failures, and 0.3.0 had 2 of 1,618.
