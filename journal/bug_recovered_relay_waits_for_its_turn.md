# The only working relay waited for its turn after its own outage

**Found by** the simulated campaign: `--outages` seeds 23000380, 41000048 and 47000068.

**Symptom.** A stream stalled for 3.2 to 3.9 s after its only usable relay had recovered.

| Cause | Fix |
|---|---|
| Failed routes took turns in races of three, 1.7 s apart | Each has a turn about once a second |
| That applied only up to 22 routes, because no race was thought to get through more in time | A race that leaves a route waiting is followed by the next in 0.4 s, whatever their number |
| A race counted as complete once it had taken its share of a second, and the next then waited 1.7 s for the retry budget | It is complete only if no route waits |
| The failed interactive route was in no race, since it still had a circuit. Its own probes waited for the retry budget, which the races took (47000068) | Each full race probes it |

With 30 home relays in a large mesh, eight outages of 3 to 6 s, the stream resumed within 0.2 to 1.8 s of the relay's recovery. Before, four
took over 3 s, and three of those over 5 s.

**Wrong guess.** Forty offices seemed to show no stall before the change. They shared one site, so healing one path healed all.

**Limit.** Eleven circuits per 0.4 s cover about 50 routes in 2 s; that is a calculation. More would multiply the load of all clients of a failed office.
A session on the direct path, or to a late peer, still waits for the retry budget, because
[wider races](bug_late_office_suppressed_failover.md) have let such an office collapse.

**Tests.** `HomeRelayRecoveryTest`, and `OutageFaultsTest.SessionKeepsUsingItsOnlyRoute`.
