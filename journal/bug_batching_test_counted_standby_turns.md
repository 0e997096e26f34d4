# The test of batching counted the standby's turns

**Found by** one run of the unit tests on a loaded machine: 15 turns, where 14 were allowed.

**Cause.** If the loop's thread wakes late, [the standby](host_stalls.md) runs a turn, and the loop's thread then runs its own in the same interval. The test predates the standby, and allowed one turn for each interval in all.

**Fix, of the test.** Each thread has that limit. At idle priority beside bursty load, it failed in 166 of 3,000 runs before, and in none after.

**Test.** `EventLoopTest.BatchingLimitsTheTurnsAndStillReportsEvents`.
