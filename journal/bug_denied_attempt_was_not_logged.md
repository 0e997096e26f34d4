# Attempts that no share allows were not logged

**Found by** the independent, model-run test of transfers.

**Symptom.** The log had no line for them.

**Cause.** They were refused before the code that logs.

**Fix.** Every refusal writes the same line.

**Test.** `test_attempt_of_a_member_that_no_share_allows_is_logged`.
