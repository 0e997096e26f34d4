# `ca retire` took 40 to 45 s for 2,500 homes

**Found by** the independent, model-run test of durability. The manual says about 15 s.

**Cause.** An office served 100 requests a second, and each dropped one doubled that home's interval.

**Fix.** Renewals have their own budget of 500 a second, and the interval grows only after eight
requests.

**Test.** `HomesLeaveARetiredOfficeWithinTwentySecondsEvenForAnEarlierExpiry`, in virtual time.
