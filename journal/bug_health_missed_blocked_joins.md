# The health was `ok` while joins waited for a voter

**Found by** an independent, model-run test.

**Symptom.** Of three offices, one was down and one had rebooted. `ca invite` failed, and both running offices were healthy.

**Cause.** The health checked the lease, which needs fewer offices than the membership log does.

**Fix.** A ready office reports a log that it has not confirmed, or links to or answers from no majority of the voters, once that has lasted 45 s. [The options](health_of_services.md#the-quorum).

**Cost.** The remaining office of two fails `/healthz` while it lacks the other's vote, although it serves streams.

**Test.** `test_joins_that_wait_for_a_voter_are_named`.
