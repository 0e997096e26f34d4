# After a few failed starts, the package never wrote the names to `/etc/hosts`

**Found by.** An independent, model-run test.

**Symptom.** A home's port was busy for 7 s. The daemon then ran, but `vantage-hosts.path` had failed with `start-limit-hit`.

**Cause.** `PartOf=` restarts the path unit with the daemon, and only the two services had no start limit.

**Fix.** The path unit has none either.

**Cost.** None.

**Test.** `test_retried_starts_of_the_daemon_reach_no_start_limit`. The finder's case passes under systemd 252.
