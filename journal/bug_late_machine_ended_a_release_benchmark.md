# A late machine ended the benchmark of a release

**Found by** a release to 6,000 homes on 168 machines.

**Symptom.** The report said that 44 homes never finished and that 43% of the lookups failed. No `get` had exited with an error.

**Cause.** The machines agree four times a second whether all fetches have ended, and one that answered 2 s late was left out of that round. A machine that had lost half of its cores was the last with running fetches,
so its first late answer ended the run. With an unfinished fetch, the report measures requests until the scenario's timeout, and counted those that were never sent.

**Fix.** A connected machine that is late has not finished. The scenario's timeout still ends the run, so a machine that is lost silently now costs that time.

**Test.** `test_silent_machine_has_not_finished_until_the_run_is_overdue`.
