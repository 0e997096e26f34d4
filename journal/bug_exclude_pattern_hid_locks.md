# An exclude pattern hid the locks of other transfers

**Found by** the independent, model-run test of transfers.

**Symptom.** With `--exclude '.*'`, a put did not wait for an earlier put inside its tree, which then
overwrote it.

**Cause.** The walk that looks for locks applied the patterns to staging directories.

**Fix.** No pattern matches a staging directory in any walk.

**Test.** `test_later_transfer_waits_whatever_the_patterns_and_modes`.
