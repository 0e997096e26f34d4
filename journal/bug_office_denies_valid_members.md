# A restarted office said that valid members did not exist

**Found by** the independent, model-run test of membership and that of histories. `members` omitted them,
and streams failed with `unknown_node`.

**Cause.** Both answers came from records, whether or not the office had caught up.

**Fix.** They use the ledger, and are final only at an office that votes.

**Cost.** Elsewhere a misspelt name fails with `unreachable` after 2.9 s.

**Test.** `test_restarted_office_knows_members_that_are_offline`.
