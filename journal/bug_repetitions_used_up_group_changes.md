# Repeated commands used up the group changes

**Found by** an independent, model-run test, before a release had it. A script of 240 `group add` commands ran at two offices in turn. From pass 68 on, nobody could be removed from a group.
Concurrent repetitions also failed as conflicts, 20 of 40.

**Cause.** An office signed again whenever another had signed the latest change, so that its confirmation would outlast that office.

**Fix.** It signs only if it has no equivalent change that no contrary one outranks. That still allows one for each office, so repetitions sign nothing above half of the limit.
`ca revoke` does not count an addition that another office has signed too. A command that conflicts with one of the same effect is decided again while its client waits.

**Cost.** Above 8,192 changes, a repetition does not outlast the first signer; `ca revoke` then counts that addition. The log holds one policy, so its repetition at another office still takes a new version, of which there is no shortage.

**Tests.** `test_each_office_signs_a_repeated_addition_once`, `test_concurrent_repetitions_do_not_conflict`. None reaches 8,192 changes.
