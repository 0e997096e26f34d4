# Two simultaneous joins blocked a name

**Found by** the independent, model-run test of durability. Both were refused for good, and both tokens
were spent.

**Cause.** A refused certificate stayed in the ledger, and nothing broke the tie.

**Fix.** Its signer withdraws it, and the lowest office ID wins: [the quorum rule](office_quorum.md).

**Cost.** One ledger entry per withdrawal.

**Test.** `ExactlyOneOfTwoConcurrentJoinsGetsAUseOrAName`, `JoinThatLosesItsMajorityLeavesNoClaim`.
