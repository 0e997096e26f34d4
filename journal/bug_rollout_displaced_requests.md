# A rollout displaced every request at the signing office

**Found by** the independent, model-run test of the operator's tools.

**Cause.** Each of a join's five steps calls every office, as interactive traffic that is never refused.

**Fix.** Joins with one token share their steps: about 64 calls are in progress at most, and the steps beyond that form one request. A
step still begins after its join's previous one, so [the argument](office_quorum.md) is unchanged. A response counts the names that it
covers, so an office that ignores a batch cannot vote on it.

Real daemons, 40 offices with 10 Mbit/s, 20 joins at a time for 30 s, ten requests per second with an idle median of 69 ms. One run
each, on a loaded machine:

| Option | Failed requests | Median of each 10 s, ms | Joins; failed |
|---|---|---|---|
| Before | 253 of 293 | Over half failed | 153; 0 |
| At most 3 joins at a time | 0 | 103-156 | 89; 22 |
| At most 6 | 0 | 148-668 | 94; 10 |
| Calls beyond 64 are bulk | 0 | 95-116 | 58; 4 |
| Shared steps, one request at a time | 0 | 210-318 | 320; 0 |
| **Shared steps beyond 64 calls** | 0 | 192-298 | 298; 0 |

One request at a time made a quarter of 200 joins fail at three distant offices, as the independent, model-run review of membership
found (`JoinsInAMeshOfThreeDoNotWaitForEachOther`). A second review found the same at 6 and 12, so 64 joins that share requests can
now be pending instead of 32 (today `NinetySixJoinsWithOneTokenCanBePending`). At first they starved the joins of other tokens, against which
they now count as one.

That bound left a mesh of eight offices sharing almost nothing: 19 KB per join in the simulator, against 22 KB for a single one. With over three offices, a
second request now also needs a full batch. That alone failed 10-16 of 400 joins at 50 per second instead of 3-6, so up to 13 offices allow 96
pending joins, and none fails. Without the bound of 64 calls, 150 concurrent joins at 40 offices made most user requests fail again.

**Cost.** With over three offices, a join can wait for the steps of others: the fastest of those 400 took 2.8 s instead of 2.0-2.4.

**Still open.** Ten joins per second nearly fill that uplink, so requests miss the latency promise meanwhile. Joins share nothing
if each has its own token, or while an office runs 0.2.0.

**Tests.** `JoinsWithOneTokenShareTheirCallsToTheOffices`. Its twins for separate tokens and for 0.2.0 are expected to fail, as is
`JoinsDoNotDelayRequestsToASignerWithASlowUplink`.
