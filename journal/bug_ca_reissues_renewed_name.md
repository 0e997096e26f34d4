# `ca issue` gave out a running member's name

**Found by** the independent, model-run test of membership. It did so once the first certificate had
expired.

**Cause.** The CA directory does not learn of renewals.

**Fix.** A renewable certificate holds its name until it is revoked.

**Test.** `ExpiryFreesOnlyANameThatIsNotRenewable`.
