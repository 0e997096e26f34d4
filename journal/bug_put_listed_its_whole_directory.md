# A put took seconds in a large directory

**Found by** an independent, model-run review.

**Symptom.** A put of one byte beside 200,000 files took 2 s (R4).

**Cause.** Each step listed and sorted the directory and its ancestors, to find the reserved names.

**Fix.** It asks only for the names that start with a dot, which the daemon follows with inotify. [The options and figures](cost_of_a_put.md).

**Tests.** `test_cost_of_a_put_does_not_grow_with_its_directory`, `HiddenNameIndexTest`.
