# A stalled share blocks commands and reloads

**Found by.** The independent, model-run test of operations.

**Symptom.** `status`, `doctor` and `nc` hang, and SIGHUP blocks the event loop.

**Cause.** Loading the configuration accesses every share's path.

**Fix.** Only `run`, `config check`, `doctor` and a reload check the shares, on another thread and for 3 s. A share
that does not answer passes, because each request checks it again. The daemon loads the file on a worker thread.

A second test of operations showed that healthy shares were still blocked. A share whose path has a symlink inspected
every writable share, which now happens on another thread, with the last answer as the fallback. Transfers that had
lost their clients used up the limits, and now count only against their own share.

**Cost.** Beside a stalled share, a start or reload takes 3 s, and leaves a thread that waits for the file server.

**Test.** `test_commands_work_beside_a_stalled_share`, `test_reload_takes_effect_beside_a_stalled_share`,
`test_other_share_works_beside_abandoned_transfers`.
