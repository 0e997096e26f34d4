# A session to a late peer stopped looking for routes

**Found by** the simulated campaign, in `--wide` seed 11000916.

**Symptom.** Three seconds after a late peer's outage had ended, a new stream got `unreachable`. Two relays worked.

**Cause.** An outage had at most two races that did not wait for the retry budget. Both had run while the peer was
down, and link probes then took the whole budget.

**Fix.** While streams wait, such a race runs every 1.7 s, without a limit on their number.

**Test.** `LongOutageOfALatePeerDoesNotEndTheRaces`, which failed without the fix.
