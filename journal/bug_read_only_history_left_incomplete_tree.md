# A put that a read-only state disk refused left an incomplete tree

**Found by** the independent, model-run review of the transfer fixes.

**Symptom.** A put of a new tree failed before it sent data, but left the root with its marker. Every get of an enclosing
tree then failed, and the put could not be repeated until the disk was repaired.

**Cause.** The destination was opened before the history's failure was known. A get into a share had the same mistake.

**Fix.** Both check that the history is writable before they open the destination.

**Cost.** One `open` per put, and one more local call per get of a new tree. A disk whose first failure comes after the check
still leaves the marker, as any interrupted transfer does.

**Test.** `test_read_only_history_leaves_no_incomplete_tree`.
