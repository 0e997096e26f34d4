# Setting the clock reordered transfers and commits

**Found by** an independent, model-run test with libfaketime.

| Symptom | Cause | Fix |
|---|---|---|
| After a backward step, a waiting `get` replaced the file of one that had started 13 s later, and succeeded. 0.3.0 reported a conflict | The later command's start, by the wall clock, looked earlier, so its commit was adopted | An announcement also has the start as an uptime, which decides within one boot |
| A delayed `put` replaced a commit from before a step of the office's clock, in either direction | The window of change times was computed by the present clock | The daemon keeps the offsets between the two clocks at its recent commits, and applies the window under each |
| `history` listed an older commit first | It sorted by the wall clock | The commits of one boot exchange their positions by their uptime |

Reporting the command's age again before the comparison would fix the first case only until the clock is set forward again. That remains the rule across machines,
and on Windows, where no two processes share a boot ID. Sorting by the record's last write was rejected: a paused commit writes it after its successor's.

**Cost.** 16 bytes in a record. A delayed `put` can get a conflict with an earlier one if the clock is set between them.

**What remains.** Another program's edit between a `put`'s start and a step is seen only if the daemon committed something in that interval too. The share retains the edited file.

**Tests.** `test_transfer_clock_steps.py`. Its harness no longer runs `faketime` to find the library: that program failed once, with 255 semaphores of killed processes in `/dev/shm`.
