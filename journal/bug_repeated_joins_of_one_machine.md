# Two joins of one machine

**Found by** an independent, model-run test of the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a join that timed out, and one with another token, `group list` showed the groups of both | The log has both certificates | The list omits an earlier enrolment of the key in the member's record. Without a record it shows both, because both are valid. Revoking the first would cancel its token | `EnrolmentTest.GroupListOmitsACertificateThatItsMachineNeverGot` |
| Of two simultaneous commands, the one that failed deleted the configuration of the other, in 2 of 60 runs | A failed join removes the file that it has written | Both use one `join.key`, and the file stays if an identity has appeared meanwhile. If the failure comes first, the other command writes the file again | `test_join_keeps_the_configuration_that_a_concurrent_one_has_used`, `test_join_restores_the_configuration_that_a_failed_one_has_removed` |
