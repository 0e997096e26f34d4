# An office that was issued again under its name did not vote for 30 s

**Found by** an independent, model-run test of the operator's tools (3 of 3 runs), which replaced two offices in turn. The second removal then left no voter, and joins stopped until `force-ready`.

**Cause.** The [removal of a voter before its revocation](bug_consecutive_revocations_stopped_log.md) excluded the name.

**Fix.** It excludes that certificate's `issued_at`.

**Test.** `test_office_that_is_issued_again_votes_at_once`.
