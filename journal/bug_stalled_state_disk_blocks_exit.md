# SIGTERM waits for a stalled state disk (open)

**Found by** reading the code while fixing [the same wait for a share](bug_stalled_share_blocks_exit.md).

**Symptom.** With a save in progress on a stalled state disk, the daemon does not exit until the disk answers.

**Cause.** The destructor of `FileStateStore` waits for one more try of each pending save, without a timeout.

**Tried.** No code. A timeout would drop saves, such as revocations, on a disk that is only slow, and the lock must
not be released while a write can still complete.

**Test.** `test_daemon_stops_with_a_stalled_state_disk`, expected to fail.
