# A put into its own source waited for an hour

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** It reported that another transfer was writing. Version 0.2.0 failed at once.

**Cause.** The sender's later walks waited for any locked, incomplete subdirectory, including its own destination.

**Fix.** Only the first walk waits. Afterwards such a directory is a change of the source.

**Test.** `test_upload_into_its_own_source_fails_instead_of_waiting`.
