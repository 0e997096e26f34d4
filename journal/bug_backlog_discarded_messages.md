# A listener's backlog discarded closed messages at 9 MB

**Found by** the independent, model-run test of relays.

**Symptom.** Of 12,000 closed messages of 1,000 bytes that waited for `accept`, 2,784 were reset under memory
pressure. None was refused, and the sender saw no error.

**Cause.** Each message holds a 16 KB chunk and counted as blocked by a reader. Such streams are reset from
144 MB per peer, so the refusal of new streams at 256 MB was never reached.

**Fix.** A stream that waits only for its accept cannot grow, so admission bounds its memory. It is no longer a
candidate for that reset, at either end.

**Cost.** A full backlog could hold a peer's whole 256 MB, which needed [another fix](bug_backlog_froze_other_services.md).

**Test.** `ClosedStreamTest.FullBacklogRefusesNewStreamsAndLosesNoMessage`.
