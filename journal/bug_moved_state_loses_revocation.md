# A daemon created a moved `state_dir` again

**Found by** the independent, model-run test of the operator's tools. It confirmed a revocation that its
restart then lost.

**Cause.** A save created missing directories.

**Fix.** The save fails.

**Test.** `test_moved_state_directory_fails_saves_until_it_is_back`.
