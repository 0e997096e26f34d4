# After an upgrade from 0.1.0, the log was complete without the office that had enrolled a home

**Found by** an independent, model-run test. Its name was given again, and revoking that office revoked it without confirmation.

**Cause.** The log waited for the imports of half of the founders, which is right for 0.2. Release 0.1.0 stored a join only at its signer.

**Fix.** A converted ledger of 0.1.0 is marked, and its import makes the log wait for every founder. Until its own import, the number of an office's homes is unknown.

**Cost.** After such an upgrade, joins wait for every office, or for `force-ready`.

**Test.** `GivesNoNameUntilEveryFounderFromTheFirstReleaseHasImported`.
