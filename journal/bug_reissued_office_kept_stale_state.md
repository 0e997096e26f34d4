# An office that was issued twice into one directory kept the first state

**Found by** the independent, model-run review of name reservations.

**Symptom.** After `identity.key` had been deleted, by a late name conflict or by the operator, the next `ca issue` kept the old `.state`
files. A first office then became ready without the CA's later revocations.

**Cause.** `ca issue` wrote only the files that were absent.

**Fix.** It first removes the state of an office that has never run. It keeps that of one that has, which can hold more than the CA knows.
Removing the files only after a name conflict would miss the operator's deletion. Removing them before the checks made a refused command
delete them, as the independent, model-run review of membership found (`test_refused_issue_keeps_the_state_in_its_output_directory`).

**Cost.** None.

**Tests.** `test_office_that_is_issued_again_into_one_directory_gets_the_later_revocations`,
`test_office_that_is_issued_again_keeps_the_state_of_one_that_has_run`.
