# The replacement of an expired only office gave its homes' names away

**Found by** the independent, model-run test of the operator's tools.

**Cause.** With no valid office left, the CA issued a first office, whose empty ledger counted as complete. The homes were still renewable.

**Fix.** If the CA has an earlier office that is not revoked, that ledger counts as lost. The office serves and renews, and so learns the names.

**Cost.** Joins need `force-ready` there, after which a token can take the name of a home that has not connected.

**Test.** `test_replacement_of_an_expired_only_office_does_not_assume_that_names_are_free`.
