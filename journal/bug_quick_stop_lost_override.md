# A stop just after `force-ready` lost the override

**Found by** a run of `test_only_office_detects_a_restored_backup` on a loaded machine.

**Cause.** An office records its revocations as intact only once they are on disk, which a timer checks at growing intervals. A stop before the next
check skipped the record.

**Fix.** A graceful stop checks once more.

**Cost.** None. After a stop during the save itself, `force-ready` must be repeated.

**Test.** `OverrideOutlastsAStopThatDirectlyFollowsItsSave`.
