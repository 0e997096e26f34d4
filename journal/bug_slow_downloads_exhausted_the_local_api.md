# Thousands of slow downloads were aborted

**Found by** an independent, model-run review.

**Symptom.** Of 4,096 paused downloads from one office, 840 were aborted (R6). The streams of its other local programs could be too.

**Cause.** The share server is a client of the local API, which holds 256 MiB of written data for all clients. Each download could leave its window of 128 KiB there.

**Fix.** The downloads share 32 MiB, down to 16 KiB each. The daemon returns write credit at that size, so the smallest window cannot stall. Letting only 1,024 readers send at a time was rejected, because that many paused ones would block all others.

**Cost.** Beyond 256 readers, the share server writes in smaller parts.

**Test.** `test_no_download_is_aborted_while_thousands_are_paused`. It needs 4,096 readers, because a paused one leaves about 80 KiB.
