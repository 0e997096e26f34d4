# `--revoke-homes` just after `ca retire` ended the adopted changes by chance

**Found by** an independent, model-run test of [an earlier fix](bug_adoption_in_progress_outlasted_revocation.md). In 5 of 30 runs the command ended an addition and a policy that otherwise stayed.

**Cause.** `ca retire` returned before the adoption, which starts after a random delay for each kind of change. `--revoke-homes` ends all adoptions if one is incomplete, so the outcome depended on
the time between two commands.

Our other guess was that an office lagged, and counted changes that had been adopted. We built a rule that takes the count from the latest log. Its test restarted an office that had missed the adoptions while
queries were waiting for it, and passed 3 of 3 times without the rule, so we dropped both.

**Fix.** `ca retire`, and `ca publish` of a retirement, return once no office counts a dependent change. After 6 s without progress they warn, and name `--keep-changes`. `--revoke-homes` still waits for nothing,
so it does not help a thief's adoption to finish.

**Cost.** Without a quorum, the retirement of an office that has signed changes takes 6 s longer.

**Tests.** `test_revocation_that_ends_no_change_keeps_the_adoptions` no longer waits between the commands, and fails 6 of 6 times without the fix. `test_retirement_warns_of_changes_that_are_not_adopted`.
