# `--delete` reported a directory as deleted although it kept it

**Found by** an independent, model-run test of a studio's work.

**Symptom.** The summary named `tools/`, which stayed for an excluded file, and not the deleted `tools/old.exe`.

**Cause.** The plan reported an entry before it had decided whether to delete it.

**Fix.** It reports the topmost entries that it deletes.

**Cost.** None.

**Test.** `test_directory_that_stays_is_not_reported_as_deleted`.
