# A waiting get failed when its predecessor ended on FUSE

**Found by** an independent, model-run test: 28 of 1,810 overlapping gets to bindfs, and 6 of 330 with 0.3.0, failed with `cannot inspect`.

**Cause.** The waiter tested the lock of a directory that its owner had just removed. FUSE fails `statx` for such a handle, and a local file system does not.

**Fix.** Such a directory counts as locked, so no caller uses it, and the next listing omits it. The first case then had no failure in 186 gets.

**Test.** `RemovedDirectoryTest.LockOfAnEndedTransactionIsNoError`.
