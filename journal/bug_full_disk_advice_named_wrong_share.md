# The advice for a full disk freed nothing after an upgrade or a rename

**Found by** an independent, model-run test.

**Symptom.** The operator set `retention_days = 0` as the error said. `put` still failed, now without any advice.

**Cause.** Another share's period held the data: that of an enclosing share for a record of 0.3.0, or the stored one of a former name. The error knew only the present share.

**Fix.** The error names each share whose period holds data. The periods stay: a rename cannot be told from the removal of one of two shares with one directory, and a read-only share may have been writable.

**Cost.** A `put` that fails for space walks the share once more.

**Test.** `test_error_of_a_full_disk_names_the_share_that_retains_the_data`.
