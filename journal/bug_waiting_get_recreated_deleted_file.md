# A waiting get followed a symlink and recreated a file that a later get had deleted

**Found by** the independent, model-run review of the transfer fixes.

**Symptom.** A get to `latest/notes` waited, `latest` moved, and a later `get --delete` to `latest` deleted `notes`. The
earlier get then recreated it.

**Cause.** The get took a missing target as proof that no later transfer had written there.

**Fix.** A waiting get fails whenever its destination's path resolves differently than at its start. An exception for a new
symlink to a missing entry was tried, and let the same happen there. Telling that from a symlink that the get's predecessor has
created needs a history of all finished gets, which would make every get depend on the state disk.

**Cost.** A waiting get also fails if its predecessor creates or moves the symlink, and must be repeated.

**Test.** `test_waiting_get_does_not_follow_a_symlink_to_a_later_deletion`.
