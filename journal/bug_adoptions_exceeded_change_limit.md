# At the limit of group changes, `ca revoke` promised adoptions that never came

**Found by** an independent, model-run test of the operator's tools. One office had signed 9,000 additions. Each adoption is a further change, so 1,616 did not fit into 16,384. The command blamed a missing quorum,
and with `--keep-changes` said that they would be adopted.

**Fix, of the answer only.** The command names the limit and the number of additions that end, and needs `--keep-changes`. The manual has the limit.

An adoption could replace its original in the log. But members need both until the revocation, so their set would be full instead, and the original is what a third office adopts if the second is stolen.

**Test.** None in the repository: storing 9,000 changes takes over three minutes.
