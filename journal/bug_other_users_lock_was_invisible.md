# Another user's lock was invisible

**Found by** the independent, model-run test of transfers.

**Symptom.** An operator's `get --delete` removed a later, confirmed put, and an intact tree was reported as
interrupted.

**Cause.** Staging directories had mode 0700, and `EACCES` counted as unlocked, revoked and incomplete.

**Fix.** Mode 0744 lets everyone test the lock and list the markers, but not open the data. Only a missing
entry counts as absent.

**Cost.** A transfer fails if it overlaps another user's interrupted upload, which it cannot cancel.

**Test.** `test_lock_and_markers_of_another_user_are_visible`.
