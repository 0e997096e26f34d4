# Hashing a large build was reported as a stalled file system

**Found by** an independent, model-run test, before the release.

**Symptom.** With three scanners of one path, mirrors failed with `the file system of share "builds" has stalled` while a healthy office hashed 40 GiB.

**Cause.** A scanner that waited in `TransferCache` for another thread's hashes did no file I/O, which is the sign of a stall.

**Fix.** The waiting thread inherits the activity of the computing one. A real stall still stops both.

**Cost.** A waiting thread wakes every 100 ms.

**Test.** `TransferCacheTest.WaitingThreadInheritsTheActivityOfTheComputingOne`.
