# Mirrors were stuck or unguarded after a restore

**Finder.** An independent, model-run test of [storage IDs](storage_identity.md) and [scan times](mirror_order.md). The second to fifth were regressions from 0.3.0 in unreleased code.

| Symptom | Cause | Fix |
|---|---|---|
| A mirror of the parent of an office's copy, or of a symlink to it, deleted the last copy of a file for a reinstalled origin | The parent had the office's own ID, and the symlink none | The office stores each ID that is new for its origin before the update, and adds it to the ID of every path that overlaps the copy |
| After the publisher's `state_dir` was moved, a mirror with an earlier build refused the latest | A renewed scan time was announced but not stored, so the next state got an earlier one | The history stores each renewal |
| After a failover to an office with the origin's old ID, the next deletion was refused | The record had one ID for each origin | It has each ID that has had the copy's present files. An update leaves only its own |
| Behind an office without `delete`, the guard never ended | That office never verified an ID | It does if its copy has the source's version |
| A copy that was restored whole stayed `incomplete` | Only a commit removed the daemon's own marker | The review compares the copy with its record while it ignores that marker, and then removes it |

**Options that failed on paper.**

- *Derive a parent's ID from the current IDs of its copies.* A new mirror in the share, or an office's move to another origin, would look like a reinstallation. The replacement ID is zero until there has been one.
- *Never adopt a replaced ID again.* A later build from the old storage can have files that the new one lacks, and the guard must then return.
- *Remove the marker, compare, and mark again.* A reader could take a partly restored copy in between.

**Cost.** Each renewal is one more synced file at the origin, for each watched path. A symlink to an offered copy now has the office's own ID too, so it is guarded after that office's restore.
An office without `delete` writes its record once more for each build. None of this was timed.

**What remains.**

- A share that is restored without its times looks like the documented confirmation, a `touch` before the daemon starts. Its mirrors go back (`test_restore_without_times_rolls_no_mirror_back`).
- An office without `delete` that has extra files verifies no ID, because those may be what the new storage has lost.

**Tests.** `tests/process/test_mirror_restore.py`.
