# SIGTERM waited for a stalled state disk

**Found by** reading the code while fixing [the same wait for a share](bug_stalled_share_blocks_exit.md).

**Symptom.** With a save in progress on a stalled state disk, the daemon did not exit until the disk answered.

**Cause.** The destructor of `FileStateStore` waits for one more try of each pending save, without a timeout. Deleting
the local socket and closing the hash cache can wait for that disk too.

**Fix.** From the first signal on, a thread ends the process if the main thread is blocked for 10 s, in whichever call.
To the stored state that is a crash: a save is confirmed only once it is durable. The daemon does not release its lock
first, so a blocked write cannot complete after the next daemon has started.

**Cost.** If the last saves take over 10 s, they are lost, as in a crash. No process can exit while the kernel holds one
of its threads in an uninterruptible wait, as for a hung block device; only a paused FUSE server was tested.

**Test.** `test_daemon_stops_with_a_stalled_state_disk`.

**Its timeout on a loaded machine** was that uninterruptible wait. If the test paused the FUSE server during a save's `fsync`, the daemon called `_Exit` after 10 s, and the kernel kept
one thread in `request_wait_answer`. With each `fsync` of the server delayed by 300 ms, 8 of 8 runs failed so. The test now pauses the server between requests, and 8 of 8 pass.
