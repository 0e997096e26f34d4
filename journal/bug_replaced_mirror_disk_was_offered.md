# A mirror's new disk was offered before it was filled

**Found by** an independent, model-run test, in its review of an earlier fix.

**Symptom.** While the source was down, `get --delete` and other mirrors deleted what the old disk had held.

**Cause.** The fill record did not name its storage, and any entry in the root counted as content.

**Fix.** [It names the root and each mount point](storage_identity.md).

**Cost.** Each check of an offered copy reads the mount table. A mount that appears in a copy, or leaves it, withdraws
the whole copy until the mirror's next check.

**Tests.** `test_new_disk_of_a_mirror_is_offered_only_once_it_is_filled` fails without the fix.
