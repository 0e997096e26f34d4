# One failed open left a tree marked for ever

**Found by** a sweep of injected errors, in the independent, model-run test of clients and connectors.

**Symptom.** A transfer with `--delete` could not open an extra directory that held an excluded file. Every repetition exited
with 0, but left the tree marked as incomplete.

**Cause.** A directory that cannot be listed is logged as one deletion. The excluded file kept that from ever being completed.

**Fix.** After a `--delete` without failures, every logged path that the source lacks and no pattern excludes counts as deleted. At most
a directory of excluded entries can remain of it.

**Test.** `test_deletion_completes_a_directory_that_could_not_be_opened`.
