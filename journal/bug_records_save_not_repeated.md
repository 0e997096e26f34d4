# A failed save of the records was never repeated

**Found by** the independent, model-run test of the operator's tools. After a briefly full disk, a
restarted home found no office.

**Cause.** The result of the save was dropped.

**Fix.** It is repeated every 10 s, and at exit.

**Test.** `test_moved_state_directory_fails_saves_until_it_is_back`.
