# The event loop, or another share's thread, waited for a stalled disk

- **Finder:** an independent, model-run test, in five reports.
- **Symptom:** A reload beside a stalled file server froze the office, and cancelled downloads hung its other shares. At the thread limit, a reload stopped the
  daemon for 10 s, and a peer's request for a piece on a stalled disk froze a home. 1,024 waiting downloads of one share blocked all others.
- **Causes:** Whichever thread dropped the last reference to a download closed its files, and `close()` can wait for a file server.
  And a thread pool that could not start a thread ran its tasks on the caller, which could be the loop. All shares had one limit of threads.
- **Fix:** The task that ends a download releases its files, so the last reference holds only memory. No pool runs a task on its caller. A download reserves one
  thread of its device's pool when it is admitted, and is refused with `overloaded` if there is none. A piece without a thread is rejected, and stays on offer. Each share has its own 1,024 threads.
  It has its own pools too, since another independent test blocked a local disk's pool with a file server that was mounted inside one share.
- **Cost:** One idle thread for each share and device with waiting downloads. At the thread limit, files that a holding has dropped stay open until a later task gets a thread.
- **Tests:** `ThreadPoolTest`, `test_ended_downloads_close_their_files_on_the_threads_of_their_device`,
  `test_other_share_works_while_a_stalled_one_has_all_its_threads`, `test_stalled_mount_inside_a_share_delays_no_other_share_on_its_disk`.
