# A full disk deleted retained data, even on another disk

**Found by** an independent, model-run test.

**Symptom.** An unrelated upload evicted the only copy of a confirmed file. A `put` that failed on a full inner disk deleted five commits on an almost empty one.

**Cause.** Any `ENOSPC` evicted the oldest commits on the device of the transaction's home.

**Fix.** [Nothing is evicted](retention_rules.md#a-full-disk). The `put` deletes abandoned partial data and expired commits, and otherwise fails before its first change. The error says how to free space.

**Cost.** Availability: a share whose disk is too small for its retention refuses uploads, and `put --delete` too, until an administrator acts.

**Tests.** `test_full_disk_fails_a_put_until_the_retention_is_lowered` and `test_put_on_an_almost_full_disk_retains_everything_or_changes_nothing`. Neither the simulation nor the campaign excuses a full disk any more.
