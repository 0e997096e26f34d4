# The campaign's audit could not read a tree without files

**Found by** one failure of `test_transfers_and_membership_are_correct_under_faults`.

**Cause.** All puts of one tree ran while the disk was full, and left only the parents of their destinations, as documented. The audit's `get --delete` into an earlier tree's copy was then rightly refused as an empty source, until its timeout.

**Fix,** in the harness. The audit passes `--allow-empty-source`. The checker judges its empty result like any other read, so a tree that has lost its files is still a violation.
