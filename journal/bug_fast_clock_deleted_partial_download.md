# After a reboot, a fast clock deleted the partial data of a `get`

**Found by** an independent, model-run test. It was the known issue T7.

**Symptom.** With a clock a week ahead in a later boot, a transfer beside an interrupted `get` deleted its partial data.

**Cause.** Only a share's sweep saved [an age in uptime](retention_rules.md#time), so a download of an earlier boot expired by the wall clock.

**Fix.** Every commit saves the age of the ended transactions beside it, and all partial data has one rule. Counting only the time between two such commits would keep it for ever on a laptop that runs one transfer
in each boot. So the first checkpoint of a boot also counts that boot's uptime, up to a day, since the disk may have come from another machine.

**Cost.** After reboots, abandoned data stays for a week of uptime, and only boots with a transfer beside it count. Each commit renames one empty file for each such transaction.

**Tests.** `test_fast_clock_after_a_reboot_keeps_the_partial_data_of_a_get` and `RetentionTest.PartialDataOfADownloadExpiresAlthoughEachBootSeesItOnce`.
