# A stalled `state_dir` stopped the shares on other disks

**Found by** an independent, model-run review.

**Symptom.** While the disk of `state_dir` was frozen, every `get` stayed at 0 B without an error (S10).

**Cause.** A scan wrote the hash cache on its own thread, under a mutex that each lookup needed.

**Fix.** Only the thread of a `StallGuard` touches the database. While one of its calls has been running for 2 s, each lookup is a miss at once. Up to 8 MiB of hashes wait for the disk, so a disk that is only slow loses none.
A timed mutex would have left the first scan blocked. Moving only the writes would not cover a file server, on which reads stall too.

**Cost.** Two thread switches for each file of 64 KiB or more. During a stall, and at the limit of threads, files are hashed again.

**Tests.** `test_share_works_beside_a_stalled_state_disk`, `StallGuardTest`.
