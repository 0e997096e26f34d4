# `ls` failed in a directory that another program was writing

**Found by** an independent, model-run test, in its review of an earlier fix.

**Symptom.** About 70 of 100 listings exited with 1 beside a renderer that renames its frames. 0.3.0 did not.

**Cause.** An entry that had vanished since `readdir` counted as one that cannot be inspected.

**Fix.** It is omitted. The script's listings then failed 0 of 100 times.

**Cost.** None.

**Tests.** `test_listing_omits_an_entry_that_vanishes` fails without the fix.
