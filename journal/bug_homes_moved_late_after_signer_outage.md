# Homes left a retired office minutes after the other signer returned

**Found by** the independent, model-run test of the operator's tools. 30 s after an outage of 145 s, three or four of eight had not moved.

**Cause.** The interval between requests doubled up to an hour, as for a renewal that has months left.

**Fix.** It stays at 5 to 15 s while the signer is retired and the certificate is not revoked.

**Cost.** While no other signer is up, each such home sends every office a request about every 10 s.

**Test.** `HomeOfARetiredOfficeAsksEveryFifteenSecondsDuringAnOutage`.
