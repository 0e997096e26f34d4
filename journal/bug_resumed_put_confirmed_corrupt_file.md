# A resumed put confirmed data that had missed the disk

**Found by** the independent, model-run test of transfers, and that of field conditions.

**Symptom.** After write errors for about 1 s, a resumed `put` exited with 0. After a remount, hundreds of
blocks were wrong.

**Cause.** The kernel keeps unwritten pages readable, and reports the error only to descriptors that were open
then. The new attempt verified its partial file in the page cache. A destination file that counted as
unchanged had the same defect.

**Fix.** Both are written back and evicted before they are compared. On stacked file systems, whose lower
cache cannot be evicted, kept chunks are also written again; that case is untested.

**Cost.** Partial files, and destination files that the hash cache lacks, are read from the disk.

**Test.** `test_partial_data_that_missed_the_disk_is_sent_again`,
`test_equal_file_that_missed_the_disk_is_sent_again`, `test_no_confirmed_transfer_is_lost`.
