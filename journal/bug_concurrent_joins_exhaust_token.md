# Concurrent joins used a token up early

**Found by** the independent, model-run test of membership and that of durability. `--uses 20` enrolled 1
to 4 machines.

**Cause.** Uses were counted by the highest index, and both offices gave up an index that they had both
taken.

**Fix.** Uses are counted by machine: [the quorum rule](office_quorum.md).

**Cost.** A join takes three round trips between offices instead of two.

**Test.** `RolloutThroughAllOfficesEnrolsExactlyTheTokensUses`.
