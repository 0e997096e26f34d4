# An office stayed unready after revoking the only other one

**Found by** the independent, model-run test of the operator's tools. A restart did not help.

**Cause.** It recorded that it was alone only once it was ready.

**Fix.** An intact ledger without another office suffices, if no seed names one.

**Test.** `test_office_is_ready_once_it_has_revoked_the_only_other`.
