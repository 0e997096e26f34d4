# `members` listed homes that were revoked with a stolen office

**Found by** an independent, model-run test of the operator's tools (4 of 4 homes). `members`, `members --health` and `group list` showed them like homes that are off, so nobody could tell which to enrol again.

**Cause.** A home without a record is listed if the log has a valid certificate of it. The log also keeps those that the home has replaced, and every office's answer to a renewal, of which the home stores one.

| Option | Verdict |
|---|---|
| Omit a home if any of its certificates is revoked with an office | Also omits one that took another office's answer, whenever it is off and the offices have lost its record |
| Offices revoke the name once they see such a record | Cannot be undone if an office gets the revocation before the retirement, and each signer would add an entry for each home |
| List it with a mark | Scripts would still count it, and the mark could only say "may be revoked" |
| **The log knows which answers have run** | Built |

**Fix.** An office records its first answer to a home as unused, as the log already does for certificates from `ca issue`. The home's record, or its next request, makes it used. Each renewal depends on the unretired signers of its predecessor, so a
home that has ever run with a certificate of the stolen office holds a revoked one. `Registry::IsRevokedWithOffice` applies that rule for `members`, `group list`, the member counts of `policy apply`, and a token that takes the name.

Another such test found both errors of the earlier rule for tokens, which relied on records. Without a record, a token took the name of a valid home that had ignored the stolen office's answer. And a saved record with the home's first certificate
kept the name taken after any restart. A record now counts only if its certificate is not older than the revoked one.

**Cost.** One more fact in the log when a home changes its signer.

**What remains.** A home that is restored from a backup with an earlier certificate is in `members` only while it runs, and not in `group list`, until its next renewal, which is usually due at once. Release 0.3.0 recorded all answers as used, so a home that ignored
the stolen office's answer then is listed, and keeps its name, only while an office has its record. For that reason a retired office's answer never counts beside another answer to the same request.
A home that stored that office's answer, and has not reached another office since, stays listed until its name is revoked.

**Tests.** `EnrolmentTest.ListsOmitExactlyTheHomesThatRanWithACertificateOfAStolenOffice`, `EnrolmentTest.SavedRecordDoesNotKeepTheNameOfARevokedHome`. The finder's script now lists none of the four homes.
