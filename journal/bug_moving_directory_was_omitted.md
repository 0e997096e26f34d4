# A directory that kept moving was omitted

**Found by** the independent, model-run test of transfers.

**Symptom.** `get` exited with 0 and a tree that never existed.

**Cause.** All three walks could miss the entry, and directory times were ignored.

**Fix.** The last walk is repeated until no directory has changed. After 24 walks with equal entries the tree
is accepted, because failing would break trees whose excluded files keep changing.

**Cost.** Up to 23 more walks of such trees.

**Test.** `test_directory_that_keeps_moving_is_never_omitted`.
