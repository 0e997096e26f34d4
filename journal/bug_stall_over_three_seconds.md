# A second fault during a failover to a late peer stalled streams for over 3 s

**Found by** the simulated campaign: `--wide` seeds 343, 2590, 8830884 and 11000547, and `--wide-regression`
7132723, with stalls of 3.1 to 3.6 s.

**Cause.** A late peer's timeouts take 0.85 s each, and five things let four of them run in a row.

| Cause | Fix |
|---|---|
| Once routing had promoted the standby, a race waited for that circuit's second timeout | Within 2 s of a failover, the first timeout starts it, without the retry budget |
| The standby's test ping had 600 bytes, and passed a relay that dropped data packets | That ping has the size of a padded probe |
| A padded probe confirmed the new route, but data then used its outdated, larger MTU | For 1 s after a failover or stall, packets fit the minimum MTU |
| Data that had left on a circuit which never answered waited for its timeout | In that second it is resent once another circuit answers |
| A timeout's padded probe reset the age of the oldest unanswered packet, which dates the race | It keeps the age |

**Method.** Any change of timing gives a seed another run, so one passing seed proves little. Each seed also
ran with 30 other start times of its nodes, in a patched simulator.

| Seed | Runs that failed before | With the first two fixes | With all |
|---|---|---|---|
| 343 | 1 | 0 | 0 |
| 2590 | 28 | 3 | 1, for [another reason](bug_accepted_request_fails_as_unreachable.md) |
| 8830884 | 3 | 0 | 0 |
| 11000547 | 13 | 14 | 0 |
| 7132723 | 25 | 27 | 0 |

**Cost.** For a second after a failover, packets carry a third less data.

**Tests.** `StandbyThatPassesOnlyMediumPacketsIsLeftInTime` (2.95 s before), `FailoverDoesNotWaitForAnOutdatedMtu`
(2.43 s before) and `SecondFaultDuringAFailoverDoesNotStallForThreeSeconds` all failed without the fixes.
