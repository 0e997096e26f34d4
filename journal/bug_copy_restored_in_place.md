# An office's copy that was restored in place rolled its mirrors back

**Found by** an independent, model-run test, and listed as T11. Also in 0.3.0.

**Symptom.** `cp -aT` put a backup into an office's copy while its publisher was away. Its homes went from build 2 to 1, and reported `current`.

**Cause.** The office gave any content of its copy the scan time of its record. Only a replaced directory counted as unfilled.

**Fix.** Before a snapshot is announced, or [sent to a mirror unannounced](mirror_unscanned_states.md), it is compared with the table of entries that each update already stored. That covers the symlinks on the path, a share inside a copy, and a path above a copy, which the office publishes as its own.
A running scanner keeps its previous announcement for 30 s, so an edit that is repaired in time fails no home that has the build.

| Rule | Verdict |
|---|---|
| The copy must match its record exactly | On paper: one `.DS_Store` would stop all homes of an office that is outside its `hours` or cut off |
| The version must not be an ancestor | On paper: `cp -aT` leaves a mix of two builds, and a path inside the copy may have no history |
| Without a table, the copy must match the metadata in `mirror-HASH` | Built and removed. That digest covers the protocol version, so an office that was upgraded from 0.3.0 served nothing until it reached its publisher, in 5 of 8 layouts |
| **Each committed file and symlink must be intact. With `delete`, an extra file must be newer than the publication** | Chosen |

The first version skipped a copy that had changed during an unfinished update. An independent, model-run test restored it just then, and the office published it for a path above the copy.
Such a copy must now have the entries of the last commit, or the whole version of the update.

**Limits.** A restore that only changes modes, or only brings deleted files back with new times or into a copy without `delete`, looks like the owner's edits that an office passes on.
A copy from 0.3.0 is compared only once it has reached its source.

**Cost.** Each scan of a part of a copy, or of one with extra files, reads the table. That was not timed. Homes now wait for the repair of an edited file at their office, where they used to get the edit.

**Tests.** `test_copy_restored_in_place_at_an_office_rolls_no_mirror_back` and `test_mirror_reverted_copies.py`.
