# An unused certificate from `ca issue` ended a member's renewals

**Found by** the independent, model-run test of the operator's tools.

**Cause.** A renewal yielded to any later certificate of the name, although its machine might never have run.

**Fix.** It yields only to one that was issued after the expiry, or whose machine has published a record.

**Cost.** None.

**Test.** `LaterCertificateEndsRenewalsOnlyOnceItsMachineHasRun`.
