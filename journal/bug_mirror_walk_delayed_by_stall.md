# A stall delayed the next walk by 50 times its length

**Found by** an independent, model-run test.

**Symptom.** After a pause of 6 s during a walk, mirrors stayed `current` with an old file for minutes.

**Cause.** The interval was 50 times the last walk's elapsed time, without a maximum. The rehashing and the checks of a copy had the same flaw.

**Fix.** All three use the shorter of their last two durations. Only CPU time extends the interval of walks beyond 5 minutes, and rehashing is at least hourly.

**Cost.** Each is repeated once early after a start. A file server whose walk takes over 6 s is walked for more than 2% of the time.

**Test.** `test_pause_during_a_walk_does_not_delay_the_next_one` fails on 0.3.0.
