# Files that waited for duplicate chunks exhausted the descriptors

**Found by** an independent, model-run test of transactions.

**Symptom.** With 1,024 descriptors, 2,500 files with a common start caused `Too many open files` and a retry.

**Cause.** Such a file is completed at the transfer's end, and stayed open from its first received chunk.

**Fix.** The origin's chunks keep one file open at a time, as those of peers do.

**Cost.** One more open for each such file.

**Test.** `test_files_that_wait_for_duplicate_chunks_need_no_descriptor`.
