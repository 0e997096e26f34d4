# A home forgot the office that enrolled it

**Found by** an independent, model-run test.

**Symptom.** A retired office referred a `join` to a newer one and was then removed. The home knew only the token's addresses, and reached nobody.

**Cause.** `join` saved the answering address only if the configuration already existed.

**Fix.** It always does.

**Cost.** One more small file in `state_dir`.

**Test.** `test_home_remembers_the_office_that_enrolled_it`.
