# Leads about transfers that led to no change

The independent, model-run tests listed these without trying them.

| Lead | Experiment | Result |
|---|---|---|
| One bad name fails a whole tree on exFAT | `get` and `put` of names with 255 bytes, invalid UTF-8 and `?:*`, on exfat-fuse | Only the illegal names fail, with exit code 1 |
| A file system rejects `fsync` on a directory | `strace` injected `EINVAL` into a `get` | Exit code 1 names the directory. That is right, because the copy is not durable |
| Memory limits | `get` of 24 MB with `RLIMIT_AS` from 24 to 400 MB | It works from 32 MB. At 24 MB it exits with 1, and at 28 MB it aborts with `std::bad_alloc`. Each rerun gave a right copy. The daemon was not limited |
| `postinst` restarts without `config check` | Only read | With an invalid file, the service stays down with exit code 2, as after any restart |
| A stale hash cache on 9p; NFS; a running systemd | Not tried | |
