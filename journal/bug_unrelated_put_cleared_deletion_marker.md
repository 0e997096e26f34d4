# An unrelated put cleared the marker of an interrupted deletion

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** The office was killed during `put --delete`. After a put of one other file, `get` exited with 0 and a
half-deleted directory.

**Cause.** The change log listed only written paths.

**Fix.** It also lists every entry that is to be deleted, including the content of a directory that a file
replaces.

**Cost.** One more walk of each deleted directory.

**Test.** `test_unrelated_upload_does_not_complete_an_unfinished_deletion`.
