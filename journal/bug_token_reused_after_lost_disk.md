# One lost disk let a used token enrol again

**Found by** the independent, model-run test of membership. The second machine also got the name of the
first.

**Cause.** An office voted after comparing with one other, which had missed the join.

**Fix.** It needs a covering set: [the quorum rule](office_quorum.md).

**Cost.** Of three offices, one that restarts votes only after meeting both others.

**Test.** `OfficeWithAnOldDiskDoesNotVoteAfterMeetingOneThatMissedAJoin`, `RandomEnrolmentTest`.
