# A retirement readmitted the home of a stolen office

**Found by** an independent, model-run test of the operator's tools, in two ways. A home that was revoked with london came back when paris, which had enrolled it, was retired. And `--revoke-homes` of a retired office did not keep its home out.

**Cause.** A revoked home got a renewal of an earlier certificate if *any* of its signers was retired. So did the homes of a stolen office once its successor of the same name was retired, by reading.

**Fix.** One predicate, `HasStolenSigner`: some signer is revoked, and either was not retired before that, or has a revocation with the new flag `declares_theft`, which `--revoke-homes` sets.
It also decides [what the lists omit](bug_members_listed_a_revoked_home.md).

The first version took every revocation without `keeps_changes` for a theft. No revocation of 0.3.0 has that flag, and another such test showed that a home that was restored from an old backup was then locked out. The second compared the latest retirement of the name, which may be a successor's.

**What remains.** If 0.3.0 has revoked a retired office with `--revoke-homes`, its homes still return with an unexpired certificate, as they did in that release. Repeating the command ends that.

**Tests.** `EnrolmentTest.NoRetirementReadmitsTheHomeOfAStolenOffice`, `EnrolmentTest.HomeOfARetiredOfficeReturnsUntilThatIsDeclaredStolen`, `test_restored_home_stays_revoked_with_a_retired_office_that_is_stolen`.
