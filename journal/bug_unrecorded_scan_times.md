# A restart looked like a restore after scan times that were not recorded

**Found by** a second independent, model-run test of [epochs](mirror_epochs.md), before the release. The first two bugs were regressions: with no restore, a mirror reported "has been restored" and refused every update with a deletion.

| Trigger | Cause | Fix |
|---|---|---|
| The publisher's state disk was full during a scan, and it restarted later | The scan time was announced although its write had failed, and the write was never repeated | If the file cannot be replaced, it is overwritten, which needs no new block. If that fails too, each poll and the shutdown retry |
| An office fetched ahead of its origin's scan, a home ahead of the office's, and the origin restarted | Each hop added 1 ns to the scan time, but an epoch ends 1 ns after its last scan | Only the first hop adds it |

Announcing no time that is not stored was rejected: a full disk would stop all publications, including the deletion that frees it.
A file with a hard link is not overwritten, because the link may be a backup. So the first bug remains if the daemon exits while the disk is still full, and the file is missing, has a hard link, or is on a file system that copies on write. `allow_empty_source` then ends the refusal.

## An unscanned upload with old times

The same test took an `any:` home from build 3 back to 2 in 4 of 4 runs, and in 0 of 3 on 0.3.0. An unscanned state was dated by its modification times, which `put` keeps, and a busy file elsewhere in the source delays the scan by up to 30 s.
The state now carries the time of its fetch, and an `any:` mirror refuses older files that were scanned before that. This compares two clocks: if the fetching one is ahead, the origin's next scan can be refused too. So the time counts for only 5 min.
The exact rule, a scan time that the origin reserves for each snapshot that it sends, was not built.

## Not fixed by this

- **T10** remains after those 5 min, if the fetching clock is behind, and for a rollback whose files are older than those that it replaces.
- **T11**, also in 0.3.0. `ForwardPublication` gives any content of an office's copy the scan time of its record.
- **T12**, also in 0.3.0. The clock is synced before an announcement, but the share is not.

Later changes fixed [T10](mirror_unscanned_states.md), which removed the fetch time and the added nanosecond, [T11](bug_copy_restored_in_place.md), [T12](bug_power_loss_undid_a_publication.md) and [the full Btrfs disk](bug_exit_on_a_full_copy_on_write_disk.md).

**Tests.** `test_mirror_unrecorded_states.py` and `PublicationOrderTest`.
