# `history` omitted interrupted commits, and those in a deleted subvolume

**Found by** an independent, model-run test.

**Symptom.** After an `outcome_unknown` that had created a tree, `history` listed nothing. After a `put --delete` of a Btrfs subvolume, the earlier commits in it were unknown.

**Cause.** A commit was listed only once it had the directory `old`. A subvolume has its own history, which was displaced with it, and cannot be renamed out of it.

**Fix.** The record's state decides what is listed, and the search continues in displaced trees. `get --before` now also waits for a commit whose stages are being collected, instead of returning a part.

**Cost.** `history` of a whole share took 75 ms instead of 22 with 10,000 retained directories. An expired commit is still not listed, so with `retention_days = 0` only repeating a `put` settles its outcome.

**Tests.** `test_interrupted_commit_that_displaced_nothing_is_listed` and `test_commit_in_a_deleted_subvolume_stays_available`.
