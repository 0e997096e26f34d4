# A waiting get overwrote one that started later

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** Build 2 waited for build 1, and replaced build 3 after that had exited with 0.

**Cause.** Waiting was polling with backoff, and left no state.

**Fix.** A waiting get holds byte-range locks in its cache directory, to which later gets defer. Locks in a place
that all users share were rejected on paper, because any local user could then block every get. So the gets of
different users, and a get and a put, still take turns in any order.

**Cost.** A paused get that waits also keeps the later ones waiting.

**Test.** `test_later_download_waits_for_one_that_waits`.
