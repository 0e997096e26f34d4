# A new office whose seed was down reported damaged revocations

**Found by** the independent, model-run test of the operator's tools.

**Symptom.** `doctor` advised publishing every file of the CA's `revoked/` directory, including those that were signed only as a
precaution.

**Cause.** A new office cannot vouch for its revocations either, and the report did not tell it from a damaged one.

**Fix.** It reports that it has not caught up. The advice for real damage excludes unpublished revocations, as the manual does.

**Test.** `test_new_office_without_its_seed_reports_no_damage`.
