# A running `put` deleted retained data by the period from before a reload

**Found by** an independent, model-run test.

**Symptom.** A long `put` started with `retention_days = 0`. The operator raised it to 30, and another `put` displaced a file. The first one deleted that version when it committed.

**Cause.** A request and a sweep fixed the period at their start, and each commit expires everyone's commits.

**Fix.** Each decision reads the present configuration. If a reload has removed or moved the share, the longest period of any share applies.

**Cost.** One lock for each decision.

**Test.** `test_running_put_deletes_by_the_present_retention`.
