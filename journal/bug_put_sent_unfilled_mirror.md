# `put --delete` took an unfilled mirror for an empty directory

**Found by** an independent, model-run test, in its review of an earlier fix.

**Symptom.** It exited with 0 and deleted that directory's files in the share. 0.3.0 refused.

**Cause.** The fill record had replaced the mark in the directory, but only its own daemon can read it.

**Fix.** A mirror marks each empty part of an unfilled copy again, before each connection to its source. An unfilled
directory that has files stays unmarked, since it may be the last copy, from which the source is to be restored.

**Cost.** None against 0.3.0.

**Tests.** `test_put_does_not_take_an_unfilled_mirror_for_an_empty_directory` fails without the fix.
