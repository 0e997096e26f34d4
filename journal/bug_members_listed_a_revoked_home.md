# `members` listed homes that were revoked with a stolen office

**Found by** an independent, model-run test of the operator's tools (4 of 4 homes). `members`, `members --health` and `group list` showed them like homes that are off, so nobody could tell which to enrol again.
Another such test found both errors in the rule by which a token takes such a name. Without a record, it took the name of a valid home. And after any restart, a saved record with the home's first certificate kept the name taken.

**Cause.** The log keeps the certificates that a home has replaced, and every office's answer to a renewal, of which the home stores one. Only records, which are not durable, showed which one it holds.

| Option | Verdict |
|---|---|
| Omit a home if any of its certificates is revoked with an office | Also omits one that took another office's answer, whenever the offices lack its record |
| Offices revoke the name once they see such a record | Cannot be undone if an office gets the revocation before the retirement, and each signer would add an entry for each home |
| List it with a mark | Scripts would still count it, and the mark could only say "may be revoked" |
| Record an office's first answer as unused, like a certificate from `ca issue` | Built first, and withdrawn after a further such test. Release 0.3.0 had recorded every answer as used, so after an upgrade 6 of 6 valid homes left the lists. A previous signer's ignored answer also counted as used |
| **Record that a home has stored a certificate** | Built. Without such evidence a home stays listed, and keeps its name |

**Fix.** A certificate's fact has `stored_expiry`, which the home's record or its next request sets, and which merges by its maximum. A home is revoked with an office if the last certificate that it has stored is, unless
a process that started after that renewal has published a valid record, as after a restore. `Registry::IsRevokedWithOffice` applies that rule for `members`, `group list`, the member counts of `policy apply`, and a token that takes the name.

A record that an earlier release saved is no evidence. A further such test showed that it hid 3 of 3 homes that had left a retired office under 0.3.0.
That rule first also ignored the upgraded home's next record, which has the same certificate. Yet another such test found a revoked home listed, and its name taken. The first record of this release now counts.

**Cost.** One more fact in the log for each renewal of a home that has certificates of several signers.

**What remains.** A home that is restored from a backup with an earlier certificate is listed only while an office has its record, until its next renewal. A home that no office has seen with the stolen office's certificate
under this release stays listed until its name is revoked. So can one whose clock is ahead by more than it had run before that renewal, once an office loads its earlier record. These two cases are the known issue A6, which `test_members_omits_a_home_that_was_revoked_with_its_office` shows.

**Tests.** `EnrolmentTest.ListsOmitExactlyTheHomesThatRanWithACertificateOfAStolenOffice`, `.SavedRecordDoesNotKeepTheNameOfARevokedHome`, `.AnswersThatAnEarlierReleaseRecordedHideNoHome`,
`.HomeThatMovedUnderAnEarlierReleaseStaysAMember`, `.UpgradedHomeOfAStolenOfficeLeavesTheList`, `.IgnoredAnswerOfThePreviousSignerKeepsNoHomeListed` and `.RestoredHomeOfAStolenOfficeIsInItsGroupsWhileItRuns`.
