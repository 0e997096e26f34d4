# A cut-off office renewed a name that had been taken over

**Found by** the independent, model-run test of membership. Both machines passed its `node:` rule.

**Cause.** A renewal needs no quorum.

**Fix.** A takeover revokes the earlier certificates, which covers their renewals. A quorum for expired
certificates alone would miss a renewal just before the expiry.

**Cost.** The earlier holder's token is cancelled, as by any revocation.

**Test.** `ExpiredNameNeedsATokenForThatName`.
