# Revoking one of four offices stopped joins while another was down

**Found by** an independent, model-run test. Two of the three remaining offices were up.

**Cause.** The revoked voter counts until an entry removes it, and that entry needed its vote.

**Fix.** `ca revoke` [has the log remove the voter first](office_removal.md#the-vote).

**Cost.** While any office is down, the revocation of a running voter starts two queries of 1.5 s later.

**Tests.** `VoterIsRemovedBeforeARevocationThatWouldEndTheMajority`, `test_two_of_three_offices_commit_after_the_revocation_of_a_fourth`.
