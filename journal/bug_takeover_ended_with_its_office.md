# A replaced machine returned when the office that enrolled its successor was removed

**Found by** an independent, model-run test of the operator's tools. A stolen office's home was enrolled again at rome. After rome's removal, the old machine had its groups again with its first certificate.

**Cause.** Rome signed the revocation of the earlier holder, which ends with rome. That was harmless while a token could take only expired names, since no office renews a certificate with a later holder.

| Option | Verdict |
|---|---|
| Keep a revoked office's revocations | A thief could revoke any member for good |
| Sign it again when the successor moves to another office | Misses a successor that is off |
| Copy the retired office's entries | They are gone if an office gets the retirement and the revocation together |
| **Derive it from the log** | Built |

**Fix.** `TakeoverAdopter` revokes a certificate whose home is revoked with a stolen office, and whose name has a later holder that depends on no stolen office, unless an unretired signer has done so. It runs at a retirement and every 5 s.
Signers take turns by their IDs, so that 40 of them do not store 40 entries.

**What remains.** If the office is revoked before another signer has seen its retirement, the old certificate is valid until that signer's next check. If it is declared stolen, the successor is revoked too, and the next enrolment of the name ends the old one.

**Test.** `EnrolmentTest.TakeoverOutlastsItsOfficeUnlessThatIsStolen`.
