# A burst of joins failed with one of 12 signers paused

**Found by** the independent, model-run review of the second batch of fixes, as a lead. It repeated with a faster delay emulator.

**Cause.** Each step waited 2.5 s for the paused office until its link went down. After 2 s every machine asked five signers, and each
of them ran the whole join. Their calls then exceeded the same 2.5 s, and the machines repeated their requests. At 2% loss no pause was needed.

**Fix.** A step that has its majority does not wait for an office that has sent no packet for 750 ms since a call. The signers that a token
does not name share one limit on its joins. Steps [share requests](bug_rollout_displaced_requests.md) in every mesh of over three offices.

Real daemons on a loaded machine, 12 signers, a round trip of 200 ms, 150 joins within a second. Each figure is one run's successful joins:

| Build | 50 uses | 500 uses | 500 uses, 10 Mbit/s, 2% loss, no pause |
|---|---|---|---|
| 0.2.0 | 37 | | |
| Before | 2, 50 | 112, 100 | 1, 16 |
| A shorter wait alone | 50 | 102 | |
| And shared requests, 96 joins pending | 50, 50 | 0, 150 | 1, 96 |
| **And the shared limit** | 50, 50 | 150, 150 | 150, 150 |

Batching the withdrawals, and omitting the entries that the requester has, showed no gain beyond the noise, and were dropped. With the
token's own office paused, 150 joins succeed instead of none.

**Cost.** With the token's office down and four other signers, 238-245 of 250 simultaneous joins succeed within the command's 15 s, against
250 in 14.8 s before. The others can be repeated. Half that limit gave 187-205.

**Tests.** `PausedOfficeDelaysOnlyOneStepOfAJoin`, `OtherSignersShareALimitOnTheJoinsThatTheyRepeat`.
