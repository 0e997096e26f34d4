# The only office trusted hard-link backups, and those of 0.2.0

**Found by** the independent, model-run review of the quorum rule.

**Symptom.** After such a restore the office became ready by itself and admitted revoked members.

**Cause.** A copy is detected by its birth time. A hard link has the original's, and 0.2.0 stored none.

**Fix.** The stored time includes the birth times of the file's directory and of an empty directory beside it, which each
save replaces. No hard link can preserve a directory. A file without a stored time is a copy once that directory exists, unless
the identity has changed. That covers one file restored from a backup of 0.2.0, which the independent, model-run test of the
operator's tools found.

| Earlier option | Why not |
|---|---|
| The inode's change time | Taking the backup or a `chown` changes it too, and an intact office must restart by itself |
| Overwrite the stored time in the replaced inode | It missed read-only backups, and those that a restore by copying had detached from the live files. It also made a hard-link backup unreadable for 0.2.0, so such a file now only gets the sticky bit |

A directory of 0.2.0 is a copy if the modification time of `records.state`, which each run rewrites, precedes the birth of
that file or of the directory, as after `cp -a`, `cp -al`, `rsync -a` or `tar`. The times of `revocations.state` were tried
first, but a new office gets that file as a copy. Requiring an old `office.state` too, and examining only an office that
ran alone, missed restores in place and of several offices, as an independent, model-run review found.

**Cost.** A save syncs the directory once more. If all offices are moved and upgraded
from 0.2.0 in one step, one needs `force-ready`, as after any move.

**Still open.** A 0.2.0 backup that is restored with new times into an empty directory equals, in content and metadata, a directory that 0.2.0
has just written, and that must upgrade by itself. So do hard links of 0.2.0 that are restored into the same directory before the upgrade.
Backups of 0.1.0, which has no `office.state`, are not examined.

**Tests.** `CopyDetectionTest`, `test_hard_link_backup_is_detected_at_its_second_restore`,
`test_only_office_detects_one_restored_file_of_0_2_0`, `test_only_office_detects_a_restored_hard_link_backup` and `test_only_office_detects_a_restored_backup_of_0_2_0`,
whose case without times is expected to fail. `test_backup_of_0_2_0_is_detected_when_it_overwrites_the_files` and
`test_offices_of_0_2_0_that_are_all_restored_do_not_trust_each_other`.
