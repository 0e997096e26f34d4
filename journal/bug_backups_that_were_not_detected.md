# The only office trusted hard-link backups, and those of 0.2.0

**Found by** the independent, model-run review of the quorum rule.

**Symptom.** After such a restore the office became ready by itself and admitted revoked members.

**Cause.** A copy is detected by its birth time. A hard link has the original's, and 0.2.0 stored none.

**Fix.** A save marks the inode that it replaces as a copy, if that inode still has a name. The inode's change time
was rejected as evidence: taking the backup or a `chown` changes it too, and an intact office must restart by itself.

A directory of 0.2.0 is a copy if the modification times of `office.state` and `records.state` precede their birth times,
as after `cp -a`, `rsync -a` or `tar`. The times of `revocations.state` were tried first, but a new office gets that file
as a copy, and 0.2.0 does not rewrite it until somebody is revoked.

**Cost.** A save changes or appends the last 16 bytes of a hard-link backup. An only office that is moved and upgraded
from 0.2.0 in one step needs `force-ready`, as after any move.

**Still open.** A 0.2.0 backup that is restored with new times equals, in content and metadata, a directory that 0.2.0
has just written, and that must upgrade by itself. Backups of 0.1.0, which has no `office.state`, are not examined.
A crash between a save and its mark leaves that one backup unmarked.

**Tests.** `test_only_office_detects_a_restored_hard_link_backup` and `test_only_office_detects_a_restored_backup_of_0_2_0`,
whose case without times is expected to fail.
