# A test of concurrent connections failed on a busy machine

**Found by** repeated runs of the process tests under CPU load.

**Symptom.** In `test_concurrent_connections_keep_their_data_apart`, a connection was reset with `overloaded`. With eight such tests
and five busy loops on two cores, 157 of 160 runs failed, and the daemons often named the CPU.

**Cause.** Its 32 clients send as fast as they can, so on a busy machine P5 requires refusals.

**Fix.** A client repeats a request that was reset before any reply, and the number of those must equal the daemon's count of
`overloaded`. All 400 replies must still be exact. Tests in virtual time check that demand that fits is served.

**Cost.** This test no longer notices a needless refusal.
