# Two simultaneous joins blocked a name

**Found by** the independent, model-run test of durability. Both were refused for good, and both tokens
were spent.

**Cause.** A refused certificate stayed in the ledger, and nothing broke the tie.

**Fix.** Its signer withdraws it, and the lowest office ID wins: [the quorum rule](office_quorum.md).

**Cost.** One ledger entry per withdrawal.

**Test.** `ExactlyOneOfTwoConcurrentJoinsGetsAUseOrAName`, `JoinThatLosesItsMajorityLeavesNoClaim`.

## Still open while a signer runs 0.2.0

The independent, model-run check of the promises saw two names that no machine got in a mixed mesh. On real daemons, with ten pairs of
simultaneous joins at two of three signers:

| Signers that run 0.2.0 | Names that one machine got |
|---|---|
| All | 0 |
| One of the two | 0 |
| Only the third | 0 |
| None | 10 |

`ca revoke NAME` and a token with `--name` free the name in each case.

A signer of 0.2.0 never says whether it has handed out a certificate, so no other may ignore that one, and it refuses its own machine on seeing
any other. Claims would help only between two upgraded signers. They were not built for that case: 0.2.0 counts a token's uses by their indexes and cannot
see a withdrawn one, so it could grant too many. `OneOfTwoConcurrentJoinsGetsANameBesideASignerOfRelease020` is expected to fail.
