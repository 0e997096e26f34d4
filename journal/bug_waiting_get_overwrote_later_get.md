# A waiting get overwrote one that started later

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** Build 2 waited for build 1, and replaced build 3 after that had exited with 0.

**Cause.** Waiting was polling with backoff, and left no state.

**Fix.** From its start until it has its lock, a get holds byte-range locks to which later transfers defer. The first
version took them only after the peer's header, and only in the user's cache directory. The independent, model-run
review then passed such a get while it waited for its source, and with a put. The locks are now also in a file beside
the daemon's socket. A file that all users can open was rejected on paper, because any of them could then block every
transfer. A waiting put holds such locks too, with a time that follows the queue's order, so no cycle can form.

**Cost.** A paused get that waits also keeps the later ones waiting.

**Test.** `test_later_download_waits_for_one_that_waits`, `test_later_download_waits_for_one_whose_source_is_locked`,
`test_later_upload_waits_for_a_download_that_waits`, `test_later_download_waits_for_an_upload_that_waits`.
