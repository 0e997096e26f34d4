# A member's put of other files deleted its interrupted put's data

**Found by** an independent, model-run test of the changed preconditions.

**Symptom.** A suspended put had staged 3 MB. The same member put one other file to that directory, and the first resumed from byte 0. A `put --delete --exclude` of the staged file did the same.

**Cause.** The same member, or `--delete`, counted as a repetition, whatever the files were.

**Fix.** Such a commit retires a resumable put only if its manifest has every file that the put has staged. `--delete` without patterns still determines the whole directory.

**Cost.** If a file leaves the source between a killed put and its rerun, its partial data stays for a week, unless the disk fills.

**Test.** `test_interrupted_put_keeps_its_data_after_the_same_members_put`.
