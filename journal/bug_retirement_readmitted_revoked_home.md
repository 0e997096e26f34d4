# A retirement readmitted the home of a stolen office

**Found by** an independent, model-run test of the operator's tools, in two ways. A home that was revoked with london came back when paris, which had enrolled it, was retired. And `--revoke-homes` of a retired office did not keep its home out.

**Cause.** A revoked home got a renewal of an earlier certificate if *any* of its signers was retired. So did the homes of a stolen office once its successor of the same name was retired, by reading.

**Fix.** One predicate, `HasStolenSigner`: some signer is revoked, and is not retired with `keeps_changes`. It is the rule by which additions are adopted, and it also decides [what the lists omit](bug_members_listed_a_revoked_home.md).

**Cost.** No revocation of 0.3.0 has that flag. A home that is restored from a backup with a certificate of an office that 0.3.0 has revoked must be enrolled again. A further flag for theft would avoid that, but would readmit
the homes that 0.3.0's `--revoke-homes` was meant to end.

**Tests.** `EnrolmentTest.NoRetirementReadmitsTheHomeOfAStolenOffice`, `EnrolmentTest.HomeOfARetiredOfficeReturnsUntilThatIsDeclaredStolen`.
