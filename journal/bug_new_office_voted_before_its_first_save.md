# Two offices waited for each other after a kill in the second one's first 0.1 s

**Found by** one failure of `test_cut_off_office_reports_itself_and_stops_admitting` on a loaded machine. The logs and the times of the state files showed the cause.

**Cause.** A new office entered the log as soon as it was ready, and saved that it had run about 50 ms later. Killed in between, it restarted as a new office, which needs a ready one. The other counted it towards
the majority, had lost its lease meanwhile, and needed an intact office to renew that. Only `force-ready` ended the wait.

**Fix.** A new office uses the log once that save is durable, or after 5 s if its disk fails.

Its status says `ready` only then. Without that, two tests that stop an office right after the others' start found them not yet voting.

**Cost.** An office's first start takes about 0.1 s longer.

**Test.** `test_new_office_has_saved_its_first_start_once_it_votes`.
