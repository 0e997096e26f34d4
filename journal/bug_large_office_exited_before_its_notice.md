# A large office exited before all its homes knew that it stopped

**Found by** a simulated graceful restart of an office with 2,000 homes.

**Symptom.** 36 requests that opened in the last 0.1 s before the exit failed with `outcome_unknown`, which is not safe to retry.

**Cause.** The notice left at 4,000 messages a second, like every broadcast, but the stopping phase lasts only 0.5 s.

**Fix.** A stopping node raises that rate so that the notice has left for every neighbour within 0.15 s. No request then failed with 2,000 or 4,000 homes.

**Cost.** An office with 6,000 neighbours sends 40,000 small datagrams a second while it stops. Up to 600 neighbours, nothing changes.

**Test.** `LargeOfficeRestartTest.EveryHomeLearnsOfTheStopInTime` failed without the fix.
