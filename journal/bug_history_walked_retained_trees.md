# `history` walked every retained tree

**Found by** an independent, model-run test.

**Symptom.** With 30 commits that retain 3,000 directories each, `history` took 3.07 s with a cold cache and 0.69 s with a warm one. 0.3.0 took 0.017 and 0.008 s.

**Cause.** A displaced tree can hold another history, so each search listed all of them.

**Fix.** The validation of a commit lists those directories anyway, and the record now says whether any had a reserved name. The same case takes 0.045 to 0.068 s cold, and 0.026 to 0.039 s warm, on a busy machine.

**Cost.** The commits of 0.3.0 have no such field, and are walked until they expire.

**Test.** `test_history_lists_no_retained_directory`.
