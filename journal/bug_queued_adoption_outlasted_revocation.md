# A queued adoption committed a thief's changes after the revocation

**Found by** an independent, model-run test (10 of 14 runs). Of two offices, the stolen one was down and retired. Its revocation restored the quorum, and the other office then committed the thief's addition and policy.

**Cause.** `IsAdoptable` was checked only before `Submit`. The operation waits for up to 6 s, and does not name the first signer.

**Fix.** A request has a precondition, which the log checks again as it learns of a revocation by the root, before any timer can use the new quorum. A coordinator also drops the other offices' pending changes
of groups and the policy, because only their submitters can check them. The log cannot refuse the operation when it applies it: the outcome would depend on which revocations each office holds.

**Cost.** A `group` or `policy` command that coincides with the revocation of a retired office can wait for a retransmission, 2 s. The first version did that for every revocation, and an independent, model-run test made `group add` fail by revoking two homes a second (`test_group_changes_commit_while_homes_are_revoked`). An adoption that was already proposed may have been chosen, so it still commits. That needs a quorum before
the revocation. An office that has not yet received the revocation can also send its adoption again.

**Tests.** `CancelsARequestWhosePreconditionARevocationFalsifies`, `test_declaration_of_theft_ends_a_queued_adoption_and_is_final`.
