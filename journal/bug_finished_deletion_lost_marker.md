# An unrelated put cleared the marker of a tree that a failed put had pruned

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** A `put --delete` deleted `data-1.pak`, and failed to send `data-2.pak`. After a put of one other file, `get`
exited with 0 and neither of them.

**Cause.** A logged path that the tree lacked never counted, although for a deletion that is the change.

**Fix.** The log tells deletions from writes. A deletion counts until a transfer repeats its origin, restores the entry,
would have deleted it too, or leaves the tree equal to its own source. The independent, model-run review then cleared
the marker with another tree at the same source path, so a repetition that leaves extra entries does not count.

**Test.** `test_finished_deletion_of_a_failed_upload_keeps_the_marker`.
