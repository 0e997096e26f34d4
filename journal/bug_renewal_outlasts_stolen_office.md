# A stolen office's home survived its revocation through a renewal

**Found by** the independent, model-run test of membership. Another office renewed the home first.

**Cause.** A renewal dropped the first signer.

**Fix.** A certificate lists its former signers until the root retires them. Renewing only what is due
was rejected, because the thief chooses the expiry.

**Cost.** 13 bytes per former signer. Release 0.2.0 does not enforce the list, and its homes accept a
renewal only from their own signer until that is retired.

**Test.** `RenewalDoesNotOutlastTheRevocationOfAFormerSigner`.
