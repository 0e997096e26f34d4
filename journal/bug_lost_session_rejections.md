# Lost rejections made a running office unreachable

**Found by** a review of the code, after runs of `vantage-office-load` with 6,000 new sessions in 10 s had five or six `unreachable` errors.

**Symptom.** If the first rejections of a deferred session were lost, its streams were refused although the office had room, or failed as `unreachable`.

**Cause.** To save signatures, a responder answered every fourth copy of a rejected setup, also if the budget had just prevented its answer. The opener of a shared
office rations its retransmissions, so each lost rejection cost it 0.4 to 0.7 s. The rule is older than deferral.

**Fix.** A setup gets at most one rejection in 100 ms. So a flight costs one signature, and each retransmission is answered.

| Rejections lost per client | Completed of 150 streams, before | After | `unreachable`, before | After |
|---|---|---|---|---|
| 1 | 150 | 150 | 0 | 0 |
| 2 | 49 | 150 | 0 | 0 |
| 3 | 27 | 138 | 101 | 0 |

**Cost.** A signature for each retransmission of a rejected setup, within the existing budget.

**What stays open.** We have not shown that this caused the five or six errors, because they did not recur. The office had logged none of them,
which fits streams whose session never began.

- Nine runs of the real office before the fix, with ramps of 5 to 28 s, had no `unreachable`. Nor had 14 simulated ramps of 1,200 homes, with up to 8% loss.
- Two runs that shared eight busy cores had hundreds and thousands. The office announced a lateness of 0.3 to 0.6 s, at which it drops datagrams.
- Simulated stalls of all processes, of 100 to 300 ms on average, gave 84, 3, 0 and 3 such errors. b1dd1478 gave 111, 15, 0 and 5.

**Test.** `SessionRefusalTest.LostRejectionIsRepeatedForTheNextRetransmission`.
