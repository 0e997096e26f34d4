# A project quota blocked updates

**Found by** the independent, model-run test of transfers.

**Symptom.** Each put failed with `EXDEV` and left the tree incomplete.

**Cause.** XFS refuses a rename into another project.

**Fix.** The entry is then copied beside its destination, synced and renamed.

**Cost.** Such files are written twice, while the tree is marked as incomplete.

**Test.** `test_directory_with_a_project_quota_is_updated`.
