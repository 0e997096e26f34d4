# The CA took a renewed office for expired

**Found by** the independent, model-run test of the operator's tools.

**Symptom.** After the first lifetime of a renewable office, the next office was issued as the first. It got a signing key, became ready
alone and served a revoked home.

**Cause.** The CA does not learn of renewals, but tested the expiry of its own copy. So did the new office with its reservations.

**Fix.** In both places, a renewable office counts until it is revoked. The independent, model-run review of membership found that
`force-ready` forgot it again; it now counts there until the ledgers have been compared. A later review found that the queries of `ca revoke` and
`ca issue` still dropped it; they now ask every renewable office that a responder lists.

**Cost.** An only office that has expired for good must be revoked before its replacement is issued, or that one needs `force-ready`.

**Test.** `test_office_waits_for_an_earlier_one_that_may_have_renewed_itself`.
