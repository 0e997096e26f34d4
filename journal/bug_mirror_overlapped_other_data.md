# A mirror deleted confirmed uploads, another mirror's excluded files, or the node's key

**Found by** three independent, model-run tests.

**Symptom.** A mirror in or above a writable share deleted what a `put` had confirmed. A policy's mirror ran in the owner's if a symlink or another case spelled the path, and one inside `state_dir` replaced `identity.key`.

**Cause.** Three separate checks: one compared text, one looked in one direction, and none knew the shares.

**Fix.** `path_overlap.cc` has one list of what a mirror must avoid, and compares directories in both directions. The configuration uses it, and so does each update, with the shares as they are then.
The policy is merged on the event loop, so there the same list is compared as text. A path that does not answer for 3 s passes, or one stalled file server would stop every mirror.

Accepting a mirror inside a writable share, and refusing only the uploads that touch it, would have kept more configurations valid. It needs a second rule for a `put` above the mirror, which could delete it or replace its parent by a symlink.

**Cost.** A file with a mirror in a writable share, or with either inside `state_dir`, was refused, until [a later fix](bug_overlap_stopped_upgraded_daemon.md) added that rule. Each update compares its path with every writable share and earlier mirror.

**Tests.** `test_path_overlap.py`, and `test_mirrors_may_not_overlap_in_another_case` on Windows.
