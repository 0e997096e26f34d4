# A get during a put copied a read-only root as writable

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** The root had mode 0555, and the copy 0755.

**Cause.** The put made the intact tree's root writable for its whole duration.

**Fix.** It restores the mode once it has its lock, until it changes the tree. A put that changes nothing still
makes directories writable during its commit.

**Test.** `test_read_only_root_keeps_its_mode_during_an_update`.
