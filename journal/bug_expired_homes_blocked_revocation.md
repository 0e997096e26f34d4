# Homes that had expired for good blocked the revocation of their office

**Found by** the independent, model-run test of the operator's tools. Real daemons showed it with clocks that were 550 days ahead.

**Cause.** The count of an office's homes ignored the expiry. Such a home can never move, so `ca revoke` always needed `--revoke-homes`.

**Fix.** A certificate counts only until the end of the 180 days in which it can be renewed.

**Cost.** If the clock of every answering office is ahead by more than those 180 days, the count can be too low.

**Test.** `HomeDependsOnItsSignerUntilItCanNoLongerRenew`.
