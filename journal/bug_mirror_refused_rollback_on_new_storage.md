# A mirror behind an office refused a rollback on new storage

**Found by** an independent, model-run test of [the rules for restored origins](bug_restored_state_got_a_new_scan_time.md), which had caused it. After the publisher's `state_dir` was restored or only moved,
a home that mirrored an office stayed on a withdrawn build, with `paris lags`.

**Causes.** On new storage, an offer without a history ID needs a change time that is not earlier than the copy's. That rule was too wide in two ways.

| Mistake | Fix |
|---|---|
| An office dropped the history ID, and the time of the origin's symlink, if the reader merely had `exclude` | It forwards both for the root of its copy. The origin's history is about that path, and the office has checked it |
| A new storage ID was taken for a loss, although a move loses nothing | The origin sends the latest scan time that its backup had. If the copy's is not later, the copy's state was not lost, and scan times decide |

**Not chosen.** The office could tell whether the origin still descends from the office's own copy, but an `any:` mirror can be ahead of that office.

**Cost.** Eight bytes in each publication and in the scan clock's file. Only the last backup time is kept: a second restore, from a backup made after the first, hides the first loss from a mirror of a path inside an office's copy.

**Later.** A mirror of a path inside an office's copy still refused a confirmation. [Epochs](mirror_epochs.md) fixed that, and replaced the backup time.

**Tests.** `test_filtered_chain_follows_the_confirmation_of_a_restored_build`, `test_filtered_chain_follows_a_rollback_after_a_moved_state_dir`,
`test_put_of_an_older_build_passes_an_office_after_a_moved_state_dir` and `PublicationOrderTest.NewStorageIsTrustedIfItsBackupIsAsRecentAsTheCopy`.
