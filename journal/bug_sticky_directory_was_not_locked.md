# A sticky directory was not locked

**Found by** the independent, model-run test of transfers.

**Symptom.** A put into a tree of mode 3775 did not wait for the put of that tree, and was overwritten.

**Cause.** Sticky ancestors were skipped, so that nobody could block transfers from `/tmp`.

**Fix.** Every ancestor's lock counts. Only a third user's unlocked staging directory in a world-writable
sticky directory is ignored.

**Cost.** A local user who holds such a lock in `/tmp` makes transfers below it wait.

**Test.** `test_later_transfer_waits_whatever_the_patterns_and_modes`.
