# A home that was revoked with a stolen office could neither return nor be enrolled again

**Found by** an independent, model-run test of the operator's tools (3 of 3 runs). `members` listed the home, and the manual's `join` failed with `the name is taken`.

**Cause.** The log held another valid certificate of that home, which did not depend on the stolen office. Only the homes of a retired office could get such a certificate.

**Fix.** Every home can. Its key had that access anyway, since the certificate is valid, so hiding it from `members` would have been the wrong answer. A home that the thief enrolled has no such certificate, because
each renewal names its former signers.

**Test.** `EnrolmentTest.HomeOfAStolenOfficeIsRenewedOnlyFromAnIndependentCertificate`.
