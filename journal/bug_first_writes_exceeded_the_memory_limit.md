# The first write to each stream escaped the memory limit

**Found by** an independent, model-run review.

**Symptom.** A program that wrote 128 KiB to each of 16,000 streams took the daemon to 2.1 GB, and no write was refused (R5).

**Cause.** The 256 MiB of the local API were checked before a write, and only for a stream that already had waiting data. One frame can hold a whole window.

**Fix.** The check is at the one place that queues data. Alone, that would let one program fail every large write of the others, so each client may have 1 MiB waiting in any case.

**Test.** `test_queued_writes_of_all_streams_stay_within_their_limit`.
