# Five ways in which a restore took a mirror back

**Found by** independent, model-run tests of [the order of builds](mirror_order.md). We had argued that some could not be fixed. Those arguments considered only what the origin can know, and the mirror knows more.

**Cause.** A later scan time was taken for a publication. But an origin also gives one to a state that nobody has touched, and cannot always tell that it has been restored.

**Rule.** Where the mirror can see that the origin has lost its past, a scan time alone does not count. The offer needs evidence of a change at that path.

| Case | The sign of the loss | The evidence that is required |
|---|---|---|
| After a rollback to a snapshot, a change at another path renewed the old state | The offer is an ancestor of the copy, and the history that made the copy's publication now lacks it | A later discovery time, which only a new publication has |
| A backup from 0.3.0 has no clock | A new storage ID, and no history | A change time that is not earlier than the copy's |
| An office that mirrors a restored share passed an old `latest` on | A new storage ID, and a history that is not the origin's | The same |
| A share was restored without its times | The origin has detected the restore | A time after that detection, if the content is the history's |
| The mirror's own record was rolled back to a snapshot | An extended attribute of the copy has a later record | None: that record replaces the stored one |

The first rule began without the history's ID. On paper, it then refused a mirror that returns to an earlier `exclude`, whose version is an ancestor with an earlier discovery too.
For the last case we rejected hashing a copy that differs from its record at the start: every copy that a program writes to would then wait for all offices.

**Cost.** A publication has eight more bytes. On new storage, a build with older files is refused in the second and third case until a file is touched, its symlink is created again, or `allow_empty_source` is set.
A restored build can be confirmed only after the daemon has started. A test showed that such a confirmation does not pass an office that mirrors the whole share, because equal content gets no new times there. Each update writes one attribute.
The rule also [refused rollbacks where nothing was lost](bug_mirror_refused_rollback_on_new_storage.md), which is fixed.

**Tests.** `test_change_after_a_snapshot_rolls_no_other_path_back`, `test_origin_that_is_restored_to_release_0_3_0_state_rolls_no_mirror_back`, `test_upload_to_a_restored_share_rolls_no_other_path_back`,
`test_restore_without_times_rolls_no_mirror_back` and `test_mirror_with_a_rolled_back_record_keeps_a_newer_copy` were expected failures. Each now also checks that a deliberate rollback still arrives.
