# A share deleted what an overlapping share retained

**Found by** an independent, model-run test.

**Symptom.** A share with `retention_days = 0` deleted, at a reload or a `put`, the data of one with 90 days at or below its path.

**Cause.** A record named no share, so each applied its own period to all that it found. Reading the code showed three more forms: an expiring commit deleted the histories in the directories that it had displaced,
an outer share listed an inner one's commits under wrong paths, and it moved their interrupted uploads out of the inner share's reach.

**Fix.** [The record names its share](retention_rules.md#the-share). An upload deletes no other upload's retained data, and a transaction never moves above its own share's root.

**Cost.** The data of a renamed share stays for at least its former period.

**Tests.** `test_share_keeps_its_retention_inside_one_with_less`, `test_deleted_inner_share_keeps_its_retained_data`, `test_put_through_an_outer_share_leaves_an_interrupted_commit_to_its_own`
and `test_share_of_release_0_3_0_gets_the_longest_retention_that_could_apply`.
