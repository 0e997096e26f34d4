# The retry budget kept a session from trying the only working relay

**Found by** the simulated campaign: `--outages` seed 14000120.

**Symptom.** A session's home relay had failed, and one of eleven others reached the office. A new stream got `unreachable`
after 2.8 s, before that one had been tried.

**Cause.** The first race takes at most one home, and the second had room for seven. A shared office that is silent has almost
no retry budget, so each further race waited 1.7 s.

**Fix.** An active session on a relayed route, whose peer reports no overload, needs no budget until it has tried every route once.

**Cost.** If such an office fails, its relayed clients open those circuits about 1 s sooner. Direct clients do not.

**Test.** In `HomeRelayRecoveryTest.FirstRequestFindsTheOnlyWorkingRelayToASharedOffice`, the longest stall falls from 2.63 s to 1.42 s.
