# `policy apply` just after `ca retire` failed with a false conflict

**Found by** an independent, model-run test of the operator's tools (7 of 24 commands), as a sibling of [the same bug in groups](bug_removal_conflicted_with_an_adoption.md).

**Cause.** The adoption took the version that the command had chosen.

**Fix.** The command decides again if only an adoption has overtaken it.

**Test.** `EnrolmentTest.AdoptionIsNoConflictForAPolicyCommand`.
