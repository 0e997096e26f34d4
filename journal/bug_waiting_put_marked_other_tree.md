# A waiting put marked the tree that it waited for

**Found by** the independent, model-run test of clients and transfers.

**Symptom.** After it was cancelled, every `get` of that tree failed.

**Cause.** It created its root before it tested the locks above.

**Fix.** The locks above the nearest existing directory are tested first. The independent, model-run review
then showed a waiting put whose home had died: it got its turn before its stream timed out, and created its
marked root in the other tree. A waiting put now answers a query before each try.

**Test.** `test_transfer_that_only_waits_creates_nothing`, `test_waiting_put_of_a_dead_home_creates_nothing`.
