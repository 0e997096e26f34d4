# Replacing a file with a long path broke `history` for the share

**Found by** two independent, model-run tests.

**Symptom.** The `put` ended with `outcome_unknown: File name too long`, and so did each later `history`.

**Cause.** The retained path is the destination's followed by the entry's, which can exceed `PATH_MAX`. The listing returned one commit's error.

**Fix.** A directory that follows no symlinks opens a longer path in parts. A commit that cannot be collected is listed, and fails only its own `get --before`.

**Cost.** None for shorter paths.

**Test.** `test_longest_path_below_a_long_destination_is_retained`.
