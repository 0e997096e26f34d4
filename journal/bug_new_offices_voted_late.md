# Forty new offices voted only after up to a minute

**Found by** the independent, model-run test of the operator's tools.

**Cause.** In a new mesh, an office must hear from nearly every other that it is new. Each poll drew 8 offices at random, including those
that had answered, while the interval grew to 4 s.

**Fix.** Each poll adds up to 8 offices that have not been compared. Real daemons voted after 5.4 s instead of 32 s, in one run each.
Replacing the random sample would let 8 offices that never answer starve the others.

**Cost.** Up to 8 more status messages per poll until the office votes.

**Test.** `FortyOfficesThatStartTogetherVoteWithinTwentySeconds`.
