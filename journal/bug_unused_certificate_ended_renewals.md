# An unused certificate from `ca issue` ended a member's renewals

**Found by** the independent, model-run test of the operator's tools.

**Cause.** A renewal yielded to any later certificate of the name, although its machine might never have run.

**Fix.** It yields only to one whose machine has joined or run. The first fix took a
record as the evidence, and [renewed two holders of a name](bug_two_holders_of_a_name_were_renewed.md).

**Still open.** Release 0.2.0 stores an unused certificate exactly as it stores one that has run, and a signer of 0.2.0 needs it
in that form to keep the name. Such a certificate ends the renewals, because the other choice can renew two holders.

**Tests.** `LaterCertificateEndsRenewalsOnlyOnceItsMachineHasRun`; `UnusedCertificateThatRelease020StoredDoesNotEndRenewals` is
expected to fail.

**An expired home.** The independent, model-run review of name reservations found one more case. After `ca revoke --out`,
`ca issue` reserves the name beside its holder. If that holder had expired, it could not renew, although the revocation was never published
and the new identity never ran. The exception for expired holders is gone; the revocation, once published, covers the renewal too.
The test is `UnusedReplacementOfAnExpiredHomeDoesNotEndRenewals`.
