# `ca publish` advised revoking the replacement machine

**Found by** the independent, model-run test of the operator's tools.

**Cause.** Any certificate later than the revocation was taken for one that a slow CA clock had missed.

**Fix.** A revocation covers every earlier certificate of its CA directory whatever the clock says, so a later one from
the root is a replacement. The offices report whether all unrevoked certificates of the name stem from the root, and
`publish` then succeeds with a warning. For a certificate from a token the two cases look alike, so the error names both.

**Test.** `test_revocation_is_published_after_the_replacement_has_started`.
