# A complete tree below an interrupted one could not be fetched

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** A put of `project` was killed after it had created `shots/s1`. Another put wrote `project/shots/s2` and exited with 0,
but each get of it failed as incomplete.

**Cause.** The logged directory `shots` counted for everything below it.

**Fix.** A written directory counts only for itself and its ancestors, because each of its entries is logged too. A subdirectory
that the interrupted transfer has written stays incomplete until the outer tree is repaired, as the get's error says.

**Test.** `test_new_subdirectory_of_an_interrupted_tree_is_a_source`.
