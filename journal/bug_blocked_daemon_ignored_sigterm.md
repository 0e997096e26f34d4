# A daemon that was already blocked ignored SIGTERM

**Found by** a model-run review of [the stop watchdog](bug_stalled_state_disk_blocks_exit.md).

**Symptom.** While a starting daemon waited for a state file, SIGTERM had no effect until the file system answered.

**Cause.** The signal is blocked and read by the event loop, which only then started the watchdog.

**Fix.** The watchdog runs from the start, and counts a pending SIGTERM or SIGINT as the beginning of the stop.

**Cost.** One thread that wakes once a second.

**Test.** `test_sigterm_ends_a_daemon_whose_main_thread_is_already_blocked` failed without the fix, after 45 s.
