# A revocation blocked every stream at a node with a stalled disk

**Found by** the independent, model-run test of operations. Other members' requests were reset.

**Cause.** Revocations were saved on the event loop.

**Fix.** They and `office.state` are saved in the background, and only the confirmation waits. A node's
own renewal, about once a year, still writes on the event loop.

**Test.** `test_revocation_does_not_block_an_office_with_a_stalled_disk`.
