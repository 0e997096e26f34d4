# `ca revoke` of a retired office took along a home that had not moved

**Found by** the independent, model-run test of the operator's tools. The home's disk was full, so it kept a certificate that
named that office as a former signer. The command exited with 0 without `--revoke-homes`.

**Cause.** The count read only the ledger, in which the renewal had replaced that certificate.

**Fix.** It also counts the certificates in the records.

**Cost.** None.

**Test.** `HomeDependsOnAFormerSignerUntilItStoresItsRenewal`.
