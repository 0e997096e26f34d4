# An upgraded office never voted after a restart beside 0.2.0

**Found by** the independent, model-run test of the operator's tools.

**Cause.** A reservation, which 0.2.0 cannot store, makes the ledgers differ for good. At each poll the nearest office answered first and took the
synchronizer, so the other was never compared.

**Fix.** Until an office votes, it repeats a completed comparison at most every 10 s.

**Cost.** Meanwhile its ledger can lag by that long.

**Test.** `NearestOfficeDoesNotPreventTheComparisonWithTheOther`.
