# A get into a deleted working directory kept retrying

**Found by** the independent, model-run review of the second transfer fixes.

**Symptom.** It reported that another transfer was writing, and retried until its timeout.

**Cause.** `Destination::Open` took a deleted directory for the work of a concurrent transfer, but the working
directory is opened only once.

**Fix.** If the base directory is deleted, the original error is returned.

**Test.** `test_download_into_a_deleted_directory_fails_without_waiting`.
