# Concurrent `ca issue` commands failed at random

**Found by** the independent, model-run test of overload. One of 16 rarely failed with ENOENT.

**Cause.** The CA directory was read before its lock was taken. For the same reason, several commands
could each issue a first office with an intermediate.

**Fix.** It is read under the lock.

**Test.** `test_concurrent_commands_issue_one_first_office`.
