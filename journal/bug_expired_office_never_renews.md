# An expired signing office never renewed itself

**Found by** the independent, model-run test of the operator's tools. It had been off at the expiry.

**Cause.** It waited to be ready, which an expired node cannot become.

**Fix.** Its own renewal does not wait. That keeps `issued_at`, so it outlasts no revocation.

**Test.** `test_expired_signing_office_renews_itself`.
