# At the limit of group changes, `ca revoke` promised adoptions that never came

**Found by** an independent, model-run test of the operator's tools. One office had signed 9,000 additions. Each adoption is a further change, so 1,616 did not fit into 16,384. The command blamed a missing quorum,
and with `--keep-changes` said that they would be adopted.

**Fix, of the answer only.** The command names the limit and the number of additions that end, and needs `--keep-changes`. The manual has the limit.

An adoption could replace its original in the log. But members need both until the revocation, so their set would be full instead, and the original is what a third office adopts if the second is stolen.

**A sibling.** A revoked office's additions leave the revocation set, but not the log. With a full log, `group add` then succeeded without an entry, so no later office would have adopted it. It now fails. A removal still
succeeds while the set has room, because it needs no adoption.

**Tests.** `test_removal_of_an_office_names_the_additions_that_exceed_the_limit`, which stores 8,256 additions in 10 s through the local API instead of 3 minutes of commands, and fails with the false error if the check is removed. `EnrolmentTest.FullLogRefusesAnAddition`.
