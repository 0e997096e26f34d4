# A leased file, or the hash cache in the source, failed a transfer

**Found by** the independent, model-run test of field conditions.

**Symptom.** A file with a write lease failed with `EAGAIN`. `put $HOME` always reported a change.

**Cause.** Non-blocking opens did not wait for the lease to break. The command wrote its cache into its
source.

**Fix.** The open is retried for 50 s. A command does not use a cache inside its local tree.

**Cost.** That tree is hashed in each run.

**Test.** `test_leased_file_is_sent_once_its_holder_releases_it`,
`test_tree_that_contains_the_hash_cache_is_uploaded`.
