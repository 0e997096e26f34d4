# An office that was issued again was retired from the start

**Found by** the independent, model-run test of the operator's tools. The retirement had been signed with
a clock that was ahead.

**Cause.** The CA did not record retirements.

**Fix.** It does, and issues later than them.

**Test.** `test_office_that_is_issued_again_is_not_retired`.
