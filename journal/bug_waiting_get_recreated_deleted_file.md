# A waiting get followed a symlink and recreated a file that a later get had deleted

**Found by** the independent, model-run review of the transfer fixes.

**Symptom.** A get to `latest/notes` waited, `latest` moved, and a later `get --delete` to `latest` deleted `notes`. The
earlier get then recreated it.

**Cause.** The get took a missing target as proof that no later transfer had written there.

**Fix.** A waiting get fails whenever a symlink that it had resolved moves.

**Still open.** It follows a symlink that did not exist at its start, so a later transfer that deletes the target before the
get's next attempt is undone. Failing there too was tried: it fails the ordinary case of a get that waits for the tree that
contains the symlink. Telling the two apart needs a history of all finished gets, which would make every get depend on the state disk.

**Cost.** A waiting get also fails if its predecessor moves the symlink, and must be repeated.

**Test.** `test_waiting_get_does_not_follow_a_symlink_to_a_later_deletion`, whose case of a new symlink is expected to fail.
