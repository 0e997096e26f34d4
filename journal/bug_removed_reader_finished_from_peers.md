# A reader that was removed from `allow` finished its download from peers

**Found by** an independent, model-run test.

**Symptom.** The `get` exited with 0 if the origin stopped right after the reload, or was restarted with the new list.

**Cause.** The origin told nobody before their next announcement. After a restart it knew no swarm, and did not check the list.

**Fix.** At a reload, the origin sends a denial to each reader that has lost access, and to its sources. An announcement names its share, so a restarted origin checks it.
Letting grants expire on the peers' clocks was rejected, because a download must survive its origin.

**What remains.** A peer that the denial does not reach cannot tell a removal from the origin's failure. After a restart the origin does not know the sources, so only the grant's age stops a modified reader.

**Cost.** The origin keeps each reader's certificate and sources for five minutes.

**Test.** `test_removal_from_allow_outlasts_the_origins_process`.
