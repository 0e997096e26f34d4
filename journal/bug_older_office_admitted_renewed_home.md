# `ca revoke` exited with 0 while 0.2.0 still admitted the office's homes

**Found by** the independent, model-run test of the operator's tools.

**Cause.** 0.2.0 ignores [former signers](bug_renewal_outlasts_stolen_office.md), but its storing of the revocation counted as enforcement.

**Fix.** While an office runs 0.2.0, the upgraded ones keep counting such homes. The command's final check then exits with 1 and gives their number.

**Cost.** None in a mesh without such an office.

**Still open.** Nodes of 0.2.0 admit those homes until they are revoked by name. That was not automated: a revocation by name covers all earlier
certificates of the name, and a thief chooses both the name and the time, so it could remove any member that the signer does not know.

**Test.** `HomeOfARevokedFormerSignerCountsWhileAnOfficeRunsRelease020`, which includes the expected failure.
