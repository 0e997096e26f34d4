# A mirror returned to an older build, or refused a rollback

**Found by** independent, model-run tests.

**Symptom.** A mirror replaced build 2 by build 1 and reported `current`: after its office was restored from a backup, after a hotfix at an office that then lagged, after a late upload to a second office,
after a reload during an update or a change of the node in `from`, and after its own `state_dir` was damaged or restored. It refused a rollback if its office mirrored a whole share, and a new build with fixed times.

**Cause.** Every change at the followed office counted as new, and file times ordered the rest. After a reload, two threads wrote one record. A missing, damaged or old record was trusted.

**Fix.** [Publications have an order](mirror_order.md) that their origin sets and stores. A mirror starts only once its predecessor at that path has ended. The record has a checksum, is recognized as a copy,
and belongs to the share and path, not the node. Without it, the copy's own files are the evidence.

**Cost.** A mirror is `failed` in more cases in which it cannot know the order, and while its record is damaged. The record has a new format.

**Test.** `test_mirror_order.py`, `test_mirror_campaign.py` and `PublicationOrderTest`. The reload is a race, which its test does not always hit on 0.3.0.
