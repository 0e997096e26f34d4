# An adoption added a member after `group remove`

**Found by** an independent, model-run test, before a release had it. The command answered "is not in the group", and the addition of a revoked office was then adopted.

**Cause.** The answer came from the revocations, which hide such an addition. Only the log has it.

**Fix.** A removal is signed whenever the log's latest change is an addition for that member. It outranks the addition, which is then not adopted.

**Cost.** Removing an addition that ended with a stolen office succeeds and stores a change, instead of failing.

**Test.** `test_removal_outranks_an_addition_that_awaits_adoption`.
