# A busy disk above a share blocked its mirrors

**Found by** an independent, model-run test of [the sync of a publication](bug_power_loss_undid_a_publication.md). It was never released.

**Symptom.** The share was a healthy disk of its own. While the disk with its mount point was stalled, a mirror got no update in 25 s. While another program wrote 150 MB to that disk, an update took 11 s instead of 1 s.

**Cause.** The origin synced the parent of each directory of the share's `path` whose times had changed. Each publication changes those of the share's root, so each one committed the journal of the disk above.

**Fix.** After a power loss, the mount table decides where a disk appears, so the names above a mount point select no state. `SyncPath` omits mount points, and each mount that has neither a symlink of the path nor its end.
The update takes 0.9 to 1.3 s in both cases.

**What remains.** A disk that has a symlink of the path is synced when that symlink or a directory of the path on that disk has changed.

**Test.** `test_publication_syncs_no_disk_above_its_share`.
