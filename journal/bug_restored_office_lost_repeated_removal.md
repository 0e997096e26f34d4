# A restored office could not repeat a removal from a group

**Found by** an independent, model-run test.

**Symptom.** After the documented repair, `group remove` was refused, or succeeded and was then outranked by an addition that the member's machine still held.

**Cause.** The office judged and numbered the change by its restored log. `policy apply` had the same fault.

**Fix.** `force-ready` at the only voter saves the time of the repair. Later versions start at that Unix time, a removal covers every certificate until then, and it is stored even if the log knows neither the member nor its group.
Such a command still fails, so that a misspelt name is noticed.

**Cost.** The policy's version jumps to about 1.8 billion, also after a mere move to another disk. `office.state` has version 3, which 0.3.0 cannot read.

**Tests.** `test_repeated_removal_outranks_what_a_restored_office_has_lost`, `test_policy_of_a_restored_office_outranks_the_versions_that_it_has_lost`.
