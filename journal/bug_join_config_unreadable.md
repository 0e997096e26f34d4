# `join` wrote a configuration that the service could not read

**Found by** the independent, model-run test of operations and that of durability. It took umask 027, or
a power loss.

**Cause.** The directory followed the umask, and the file's mode was set after its sync.

**Fix.** Both modes are set explicitly, before the sync.

**Test.** `test_join_writes_a_readable_configuration_with_any_umask`.
