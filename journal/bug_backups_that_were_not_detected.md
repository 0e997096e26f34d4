# The only office trusted hard-link backups, and those of 0.2.0

**Found by** the independent, model-run review of the quorum rule.

**Symptom.** After such a restore the office became ready by itself and admitted revoked members.

**Cause.** A copy is detected by its birth time. A hard link has the original's, and 0.2.0 stored none.

**Fix.** A save marks the inode that it replaces as a copy, if that inode still has a name. The inode's change time
was rejected as evidence: taking the backup or a `chown` changes it too, and an intact office must restart by itself.
The stored time includes the directory's birth time. That covers a backup which an earlier restore by copying had
detached from the live files, as an independent, model-run review found. If such a backup is linked back into the original
directory, every inode is the original one, and it goes undetected. `test_hard_link_backup_is_detected_at_its_second_restore`
has both cases, and expects the second to fail.

A directory of 0.2.0 is a copy if the modification time of `records.state`, which each run rewrites, precedes the birth of
that file or of the directory, as after `cp -a`, `cp -al`, `rsync -a` or `tar`. The times of `revocations.state` were tried
first, but a new office gets that file as a copy. Requiring an old `office.state` too, and examining only an office that
ran alone, missed restores in place and of several offices, as an independent, model-run review found.

**Cost.** A save changes or appends the last 16 bytes of a hard-link backup. If all offices are moved and upgraded
from 0.2.0 in one step, one needs `force-ready`, as after any move.

**Still open.** A 0.2.0 backup that is restored with new times equals, in content and metadata, a directory that 0.2.0
has just written, and that must upgrade by itself. So do hard links of 0.2.0 that are restored into the same directory before the upgrade.
Backups of 0.1.0, which has no `office.state`, are not examined.
A crash between a save and its mark leaves that one backup unmarked.

**Tests.** `test_only_office_detects_a_restored_hard_link_backup` and `test_only_office_detects_a_restored_backup_of_0_2_0`,
whose case without times is expected to fail. `test_backup_of_0_2_0_is_detected_when_it_overwrites_the_files` and
`test_offices_of_0_2_0_that_are_all_restored_do_not_trust_each_other`.
