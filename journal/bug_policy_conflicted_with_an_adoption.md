# `policy apply` just after `ca retire` failed with a false conflict

**Found by** an independent, model-run test of the operator's tools (7 of 24 commands), as a sibling of [the same bug in groups](bug_removal_conflicted_with_an_adoption.md).

**Cause.** The adoption took the version that the command had chosen.

**Fix.** The command decides again if only an adoption has overtaken it.

The first version recognized an adoption only at the next version, here and for groups. A repaired office's versions start at the Unix time of its repair, so its adoptions still conflicted, as a reading of the code showed. Any later version now counts.

**Tests.** `EnrolmentTest.AdoptionIsNoConflictForAPolicyCommand`, `EnrolmentTest.AdoptionByARepairedOfficeIsNoConflict`.
