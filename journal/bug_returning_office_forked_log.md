# An office that missed the revocation of the other voters decided alone

**Found by** an independent, model-run test.

**Symptom.** While one of three offices was down, the other two were replaced. It returned, cut off from the new ones, was healthy for good, and honoured a cancelled token.

**Cause.** Current revocations were applied to a stale list of voters, both for the quorum and for the lease.

**Fix.** If most of the named voters are invalid, the rest are no quorum, and those voters still count for readiness and the lease. [catching_up.md](catching_up.md#revoked-voters) has the options.

**Cost.** After most voters are lost together and revoked, the administrator must also run `force-ready`.

**Tests.** `OfficeThatMissedTheRevocationOfMostVotersWaitsForAnOverride`, `RemainingMinorityNeedsAnOverride`, and the procedure in `test_lost_offices.py`.
