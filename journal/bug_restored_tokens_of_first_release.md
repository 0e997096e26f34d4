# A restored ledger of 0.1.0 revived used and cancelled tokens

**Found by** the independent, model-run test of the operator's tools.

**Cause.** The file was detected as a copy, but its conversion saved it as an intact original.

**Fix.** The conversion of a copy is not intact.

**Cost.** The only office needs `force-ready`, as after any restore.

**Test.** `test_invitations_of_0_1_0_that_overwrite_the_upgraded_ones_are_a_copy`.
