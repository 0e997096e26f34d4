# `force-ready` at an office that does not vote reported success, and the log stayed stopped

**Found by** an independent, model-run test of the operator's tools (2 of 2 runs). Three of five voters were lost and revoked. Every message said to run `force-ready` at one of the remaining offices, of which 35 of 40 do not vote.

**Cause.** The override marks that office's own vote.

**Fix.** The error names the remaining voters. At another office the command still makes that node ready, and then fails with this error. Passing the override on would have let any office, also a stolen one,
waive the check for rolled-back voters.

**Test.** `test_override_at_an_office_that_does_not_vote_names_the_voters`.
