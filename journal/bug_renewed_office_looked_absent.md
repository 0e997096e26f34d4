# The CA took a renewed office for expired

**Found by** the independent, model-run test of the operator's tools.

**Symptom.** After the first lifetime of a renewable office, the next office was issued as the first. It got a signing key, became ready
alone and served a revoked home.

**Cause.** The CA does not learn of renewals, but tested the expiry of its own copy. So did the new office with its reservations.

**Fix.** In both places, a renewable office counts until it is revoked. The independent, model-run review of membership found that
`force-ready` forgot it again; it now counts there until the ledgers have been compared. A later review found that the queries of `ca revoke` and
`ca issue` still dropped it; they now ask every renewable office that a responder lists.

**Cost.** An only office that has expired for good must be revoked before its replacement is issued, or that one needs `force-ready`, and
enrols nobody until that revocation. It cannot tell such an office from one that has renewed and is cut off.

**Still open.** An office that catches up from the forced one drops the expired certificates, so its majority can give a name twice, as the
last model-run review showed. Counting every expired renewable office everywhere would bring back
[the blocked restart](bug_expired_office_blocked_restart.md). Passing the list on needs a protocol extension, for which no time was left.

**Tests.** `test_office_waits_for_an_earlier_one_that_may_have_renewed_itself`, `test_offices_that_may_have_renewed_count_until_they_are_revoked`.
`test_office_that_caught_up_from_a_forced_one_counts_the_same_offices` is expected to fail.
