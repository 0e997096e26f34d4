# `policy show` did not say that its node had not caught up

**Found by** an independent, model-run test.

**Symptom.** A restored office printed an old or empty policy, which an administrator could edit and apply.

**Cause.** Unlike the other reports, this one ignored readiness.

**Fix.** It has `complete`, and the command warns. It still prints the document, which a repair of the only office needs.

**Cost.** None.

**Test.** `test_policy_of_a_restored_office_outranks_the_versions_that_it_has_lost`.
