# Simultaneous puts overwrote a tree in place

**Found by** the independent, model-run test of transfers.

**Symptom.** Killed puts left an existing tree partly replaced, and some gets reported an intact tree as
interrupted.

**Cause.** The staging directory was created, locked and marked in three steps.

**Fix.** It is prepared under a temporary name and renamed, and renamed again before it is deleted. Whether
the tree is empty is decided under the lock.

**Test.** `test_staging_directory_never_appears_without_its_marker`.
