# A put overwrote its renamed destination

**Found by** the independent, model-run test of transfers.

**Symptom.** After `mv latest build-1` during a put, it exited with 0, and `build-1` held the new build.

**Cause.** The commit used only the descriptor that it had opened at the start.

**Fix.** The path is resolved again and compared before each rename or deletion, and at the end.

**Cost.** A few system calls per file.

**Test.** `test_renamed_destination_is_an_error_and_stays_unchanged`.
