# Nothing could be sent from a file system that an error had made read-only

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** `put` failed with "cannot sync", although `cp` and 0.2.0 read the files.

**Cause.** A file is synced before its hashes are cached, and a failed sync was fatal.

**Fix.** The sender then hashes the file without the cache.

**Test.** `test_source_on_a_file_system_that_an_error_made_read_only_is_sent`.
