# A waiting put marked the tree that it waited for

**Found by** the independent, model-run test of clients and transfers.

**Symptom.** After it was cancelled, every `get` of that tree failed.

**Cause.** It created its root before it tested the locks above.

**Fix.** The locks above the nearest existing directory are tested first.

**Test.** `test_transfer_that_only_waits_creates_nothing`.
