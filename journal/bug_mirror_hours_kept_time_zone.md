# A mirror's `hours` kept the time zone of the daemon's start

**Found by** an independent, model-run test.

**Symptom.** After a change of `/etc/localtime`, updates ran outside `hours`.

**Cause.** glibc's `localtime_r()` reads the zone once.

**Fix.** `tzset()` precedes it.

**Cost.** One `stat` for each check of the hours.

**Test.** `test_hours_follow_a_change_of_the_time_zone` fails on 0.3.0.
