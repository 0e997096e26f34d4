# Transfers failed instead of waiting

**Found by** the independent, model-run test of transfers, and that of operations.

**Symptom.** A running writer of the source, or a shortage of descriptors, failed entries or gave a false
"changed".

**Cause.** `overloaded` became a property of an entry, and `put` opened its source outside the retry loop.

**Fix.** That error ends the attempt, and each attempt may open the source.

**Test.** `test_readers_wait_for_the_running_writer_of_a_subdirectory`,
`test_transfer_waits_while_the_office_lacks_descriptors`.
