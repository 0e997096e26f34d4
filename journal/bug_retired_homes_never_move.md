# Homes never left a retired office for one that expired sooner

**Found by** the independent, model-run test of membership. They discarded each renewal.

**Cause.** A renewal had to extend the expiry.

**Fix.** Leaving a retired signer suffices.

**Test.** `HomesLeaveARetiredOfficeWithinTwentySecondsEvenForAnEarlierExpiry`.
