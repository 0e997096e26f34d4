# The repair of the only office left a cancelled token usable

**Found by** an independent, model-run test of the operator's tools (2 of 2 runs), whose backup followed `ca invite` within 0.5 s.

**Cause.** That backup held the token only as an accepted vote. `ca cancel` did not find it and stored nothing, and `force-ready` then committed the vote.

**Fix.** The cancellation also searches the accepted entry.

**Test.** `test_restored_office_cancels_a_token_that_its_backup_holds_only_as_a_vote`.
