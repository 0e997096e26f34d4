# Open staged files exhausted the descriptors

**Found by** an independent, model-run test of 32038fe7.

**Symptom.** Eight mirrors that fetched from peers at `RLIMIT_NOFILE=512` failed with `Too many open files`, and so did `vantage status`. A `get` failed at a limit of 40.

**Cause.** Each download kept up to 32 staged files open to save system calls, and no limit counted them.

**Fix.** All downloads of a process share one budget: a 32nd of the limit, and at most 32. Each can keep one file beyond it, as before that commit.

**Cost.** Simultaneous mirrors, and a `get` at a hard limit below 1,024, reopen their files more often. A lone download is otherwise unchanged.

**Test.** `test_get_from_peers_needs_few_descriptors`, `test_mirrors_from_peers_stay_within_the_descriptor_limit`.
