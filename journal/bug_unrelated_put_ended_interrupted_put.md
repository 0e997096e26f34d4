# Another member's put of other files ended an interrupted put

**Found by** an independent, model-run test of transactions.

**Symptom.** A suspended upload to `project/render` lost its partial data and failed, because one small file had been put to `project` as a tree.

**Cause.** A commit retired every unlocked transaction at or below its path.

**Fix.** It retires one only if it has determined that destination: by writing that file, by `--delete`, or as the same member's transfer of that directory.

**Cost.** Other partial data stays for its week, unless the disk fills.

**Test.** `test_interrupted_put_keeps_its_data_after_another_members_put`.
