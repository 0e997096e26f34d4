# An office with a stale log gave a machine a second certificate

**Found by** an independent, model-run test. A revoked member repeated its `join` at a rolled-back office, and was admitted again. A paused office answered an old request, after which `group remove` denied
that the member had its group. After 600 days, an expired token enrolled its machine again and undid a removal.

**Cause.** The log accepted a second certificate for one key, and the signer made one if it knew no valid first. Its later `issued_at` escaped revocations and group changes.

**Fix.** [A claim names the certificates of its name](decisions_from_the_log.md). A repeated `join` gets the first certificate or nothing.

**Cost.** A machine that repeats an interrupted `join` after more than a year needs a new token.

**Tests.** `RefusesACertificateThatWasSignedWithoutKnowledgeOfAnother`, `JoinThatRacesAnotherOfficeGetsThatOfficesCertificate`, `RepeatedJoinGetsNothingOnceItsCertificateHasExpired`.
