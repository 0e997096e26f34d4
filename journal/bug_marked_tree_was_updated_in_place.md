# A tree with a failed entry was updated in place

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** After a transfer with one failed entry, the next update replaced files as they arrived. Version 0.2.0
waited for all data.

**Cause.** The failed entry keeps the incomplete marker, and every incomplete tree counted as new.

**Fix.** A transfer that runs to its end leaves the file `committed`, and such a tree is updated like an intact
one.

**Test.** `test_tree_with_a_failed_entry_is_not_updated_in_place`.
