# Confirming an unknown number of homes ended a retired office's changes

**Found by** an independent, model-run test. With two of three offices lost, `ca revoke` demands `--revoke-homes`, which also discarded the additions and the policy.

**Cause.** One option confirmed the homes and declared a theft.

**Fix.** The retirement decides, as it did with `--out`. The new `--stolen` overrides it. An option to keep the changes would have left the manual's procedure losing them.

**Cost.** Whoever retires a stolen office and then revokes it with `--revoke-homes` keeps the thief's additions. With a quorum, the retirement alone had already done that.

**Test.** `test_retired_office_with_unknown_homes_keeps_its_changes_unless_stolen`.
