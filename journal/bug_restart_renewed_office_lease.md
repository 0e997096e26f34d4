# A restart gave a cut-off office a new lease

**Found by** two independent, model-run tests.

**Symptom.** An office that went down within 45 s of losing the others, and started beside three homes, admitted a revoked member for another `max_isolation_s`.

**Cause.** The lease's start was saved only from an age of 45 s. A missing or future start counted as the present.

**Fix.** The start is always saved, and a missing or future one counts as expired. Homes make an office ready only within its lease.

**Cost.** One small write every 11 minutes. A restart can shorten a lease by as much. An office that was off for longer than its lease needs other offices.

**Tests.** `DowntimeCountsAgainstTheLease`, `LeaseThatStartsInTheFutureHasEnded`. `WholeMeshRestartsAfterEveryLeaseHasEnded` guards the start after a weekend.
