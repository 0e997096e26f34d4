# Concurrent syncs omitted files near the descriptor limit

**Found by** an independent, model-run test of [the concurrent sync](bug_power_loss_undid_a_publication.md), which caused it.

**Symptom.** With 13 to 16 free descriptors, a power loss took 95 to 195 of 500 files from the publisher and from its mirror.

**Cause.** The sync passed over an entry that it could not open, because that is not sent either. But its own 17 threads had used up the descriptors, and the transfer later found some.

**Fix.** Each such entry is tried again after the others, alone. If descriptors are still lacking, the scan fails and is repeated. A sync of the whole disk instead would follow every deletion in a busy source.

**Test.** `test_concurrent_syncs_at_the_descriptor_limit_omit_no_file`.
