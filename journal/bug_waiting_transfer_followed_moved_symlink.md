# A waiting transfer followed a moved symlink and overwrote a later one

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** A transfer to `latest/notes` waited, `latest` moved, and a later transfer to that path exited with 0. A waiting
get then overwrote it. So did a waiting put after a restart of its office.

**Cause.** The ticket and the queue held the old target. A restored put was exempt from the history, and a get has none.

**Fix.** A restored put whose path has changed is checked against the history. A waiting get fails if its path resolves
differently, as a running one does. The independent, model-run review showed that this failed a get whose
predecessor had created the symlink, so it now continues if the new target does not exist.

**Cost.** That get fails even if no later transfer wrote the existing target.

**Test.** `test_waiting_transfer_does_not_follow_a_symlink_to_a_later_one`,
`test_waiting_transfer_follows_a_symlink_that_the_earlier_one_creates`.
