# Unneeded partial data kept a disk full

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** A put filled a share. Each rerun without the large file failed too, and `ls` did not show why.

**Cause.** Staged files that the source no longer has were deleted only after a successful transfer.

**Fix.** An attempt that finds the disk full deletes the staged files that it has not listed, and retries if there
were any. Deleting them whenever the version changes was rejected on paper: one changed log file would discard a
whole build.

The independent, model-run review showed that a full XFS refuses the `owner` file before that. The put then discards
8 MB of staged data. It also showed endless retries, each of which staged and then deleted a file with a read error.
Failed files now cause no retry, and one with a read error is deleted at once.

**Cost.** On a full disk, partial data of files that the attempt has not reached is sent again.

**Test.** `test_rerun_deletes_the_partial_data_that_fills_the_disk`,
`test_rerun_on_a_full_xfs_deletes_the_unneeded_partial_data`, `test_file_with_a_read_error_does_not_fill_the_disk`.
