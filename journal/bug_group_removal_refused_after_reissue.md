# `group remove` refused once the member's replacement was issued

**Found by** an independent, model-run test. The running member kept its group.

**Cause.** The command applied earlier additions only to the latest certificate of the name.

**Fix.** It looks at the present groups of every unrevoked holder. This costs nothing.

**Test.** `test_member_can_be_removed_after_its_replacement_was_issued`.
