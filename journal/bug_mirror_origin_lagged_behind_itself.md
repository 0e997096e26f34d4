# An origin lagged behind its own publications

**Found by** an independent, model-run test, before the release.

**Symptom.** A mirror reported `london lags` after its owner removed an `exclude` pattern, and after a rollback by `put` that only the scanner of the whole share had seen.
It returned to an older build after the origin's clock was corrected, and after the origin was restored from a backup without a history for its path and patterns.

**Cause.** Each path and list of patterns had its own scan times and its own sign of a restore, but mirrors compared the times as one counter.

**Fix.** [One stored clock for each share](mirror_order.md#one-clock-for-each-share) issues all scan times and detects a restore. An unchanged path takes its latest time, unless it is restored.

**Cost.** One more synced file for each publication, and a message and a record for each mirror of the share's other paths.

**Test.** `test_mirror_scan_times.py`, and the changes of `exclude` in `test_mirror_campaign.py`.
