# An unrelated put cleared a partial tree's marker

**Found by** the independent, model-run test of transfers.

**Symptom.** `get` exited with 0 and 5 of 40 files.

**Cause.** Any successful transfer removed the markers of all its directories, and `--delete` removed those
beside excluded files.

**Fix.** The staging directory logs each path before it is written. The marker goes when every logged path is
replaced or gone. Keeping it whenever an extra entry remains was rejected on paper: a tree with excluded local
files could never become whole.

**Cost.** One more sync per batch. Markers of earlier versions have no log, so every entry counts for them.

**Test.** `test_only_replacing_its_files_completes_a_partial_tree`.
