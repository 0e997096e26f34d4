# A test's file server answered after SIGSTOP

**Found by** a run of `.ci/run`, in which `test_ended_downloads_close_their_files_on_the_threads_of_their_device` timed out
waiting for a blocked `close()`.

**Cause.** `kill()` returns before the process stops. The threads of `bindfs --multithreaded` run on until the one that receives the
signal is scheduled, and under load they answered all 20 calls of `close()` first. The daemon was correct.

**Fix.** `pause_all_threads()` waits until `waitid()` reports the stop. No test's limits changed.

**Test.** With bindfs's main thread at `SCHED_IDLE` on a core with six busy loops, the test failed in 5 of 5 runs before the fix and in
0 of 5 after it. Without that, it passed 5 of 5 runs before the fix at a load average of 35.
