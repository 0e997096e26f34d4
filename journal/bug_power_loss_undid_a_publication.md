# A publisher's power loss rolled its mirrors back

**Found by** an independent, model-run test, and listed as T12. Also in 0.3.0.

**Symptom.** A build and its symlink were written without `sync`, and fetched. After a power loss the publisher had the previous build, and its mirrors took that for a rollback.

**Cause.** The scan clock was synced before an announcement, but the share was not.

**Fix.** The origin calls `syncfs` for each mount that has an entry of the source or of its path: before it announces a new state, and before it sends [an unscanned one](mirror_unscanned_states.md) to a mirror.
`syncfs` does not wait for data that is written after its start, so a busy disk delays a publication but does not block it. It runs on a thread of its own, and counts as I/O for 1 min, or the scanner would report a stall after 10 s.

| Alternative, not built | Why not |
|---|---|
| `fsync` of each file | One flush of the disk's cache for each, also for a clean one |
| Announce anyway after a timeout | The bug returns exactly when most data is unsynced |
| Refuse a state whose sync has failed | An error makes a file system read-only, and its builds must stay readable. It is logged |

**Cost.** From the moved symlink to the mirror's copy on loopback, with the share on an ext4 image and all else on tmpfs. Two alternating runs of five builds each, on a shared machine; the medians, and the slowest build:

| The share's disk | Before | After |
|---|---|---|
| Idle | 0.86, 0.85; 0.86 s | 0.86, 0.86; 0.86 s |
| The build has 20,000 unsynced files | 3.14, 2.57; 3.45 s | 3.22, 3.13; 4.14 s |
| Another program has just written 1 GiB | 0.70, 0.70; 1.06 s | 1.21, 1.06; 1.51 s |
| It keeps overwriting that | 0.86, 0.86; 0.91 s | 1.72, 1.62; 1.81 s |

That disk writes about 2 GB/s. On a slower one, the delay grows to the dirty data divided by its rate. A frozen ext4, XFS or Btrfs share is still announced.

**Tests.** `test_power_loss_of_the_publisher_rolls_no_mirror_back`, and the tests of syncs after it in `test_mirror_unrecorded_states.py`.
