# On tmpfs, the observation hashed unrelated files and skipped related ones

**Found by** an independent, model-run test of the changed preconditions.

**Symptom.** A waiting `get` destroyed a store through a mapping that was made during its wait. And a `get` of 3 bytes took 7.3 s beside an unrelated, open file of 8 GB.

**Cause.** The observation hashed exactly the files that had a writer. On tmpfs a store after a read fault sets no time, so a closed file needs a hash too. Which files matter is unknown until the manifest arrives.

| Option | Verdict |
|---|---|
| Hash everything at the observation | A small transfer into a large ZFS tree would read all of it |
| Treat an open file as changed | No such file could be replaced without `--force` |
| Hash 32 MB at once, and more only while the transfer is idle | Chosen |

**Fix.** Open files come first, and small ones before large ones. A waiting transfer continues with all files until its predecessor ends, and any transfer with the open ones until the header arrives.
With `--delete`, or for a lone file, every file matters, so open ones are hashed at once as before.

**Cost.** Up to 32 MB or 1,024 files of hashing on a local file system that is not native, and reads while a transfer waits. A `get` of one file into 20,000 others on tmpfs took 0.27 s instead of 0.17-0.27 s (three alternating runs, loaded machine). A store that precedes a file's hash is still missed.

**Test.** `test_store_to_a_new_mapping_on_tmpfs_during_the_wait_is_a_conflict`, `test_large_open_file_that_the_source_lacks_does_not_delay_a_get`.
