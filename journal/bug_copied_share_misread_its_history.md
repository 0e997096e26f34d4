# A copied share returned new files as old ones, or never freed its history

**Found by** an independent, model-run test.

**Symptom.** After `cp -a` of a share with an interrupted commit, `get --before` returned the new content for 2,999 of 3,000 files. After `tar`, retained files never expired.

**Cause.** A stage's entry counted as displaced unless it had the inode number in its name. A retained file counted as another program's unless it had its old time, to the nanosecond.

**Fix.** Both now fall back on the digest that the commit had already stored, so the format is unchanged. A stage's entry is old if it has the old content; else new if it has the recorded inode number, or if the destination still has
the old content; else it is kept apart. Content comes first because a copy can give an old file the new one's number. The committer itself still uses the number alone.

**Cost.** Recovery hashes the staged entries that have their old size. The expiry of a copy reads each file once.

**Tests.** `RetentionTest.CopyAfterCrashAtAnyCallRetainsExactlyTheOldFiles`, which shuffles the inode numbers; `test_copy_of_an_interrupted_commit_retains_the_old_files`,
`test_retained_data_of_a_copied_share_is_served_and_expires` and `test_transactions_of_release_0_3_0_continue`.
