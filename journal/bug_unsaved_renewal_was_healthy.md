# A home that could not save its renewal was healthy

**Found by** the independent, model-run test of the operator's tools.

**Cause.** The health covered only the `.state` files.

**Fix.** A failed save of `identity.key` is reported like theirs.

**Cost.** The report lasts until the next attempt to renew, which can be an hour away.

**Test.** `test_home_reports_a_renewal_that_it_cannot_save`.
