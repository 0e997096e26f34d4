# A put that was delayed by under 3 s overwrote a later one (partly open)

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** A home's daemon paused for 2.4 s. Its put then overwrote one that had started 2 s later and exited with 0.

**Cause.** Every first attempt under 3 s old counted as simultaneous with the transfers that had passed it.

**Fix.** It does so only if the starts differ by what a normal arrival can take: 0.5 s plus four measured round trips.

**Tried, for the rest.** With no interval, 3, 4 and 6 of 160 puts failed in three runs of four simultaneous commands on
loopback, with no fault. With the interval none did, in one run. Overlapping puts are promised to take turns, so this was undone.

**Why no rule keeps both promises.** Put B arrives at an idle server. In one run, no other put exists. In another, put A started
just before B and is still on its way. The server cannot tell them apart, and must at some time run B in the first. If A arrives
after that, it either fails, and has not had its turn, or overwrites B. Holding every put only moves that time. Nor can the server
order starts that are closer than the round trip in which it asks for an age.

Within the interval both commands are running, and A has reported neither a retry nor a wait. No program can know that A started
first: a process can be descheduled for longer before it reads its clock. The result is that of running B and then A.

**Cost.** A put that is delayed by more, as by repeated loss, fails if an overlapping one passes it.

**Test.** `test_delayed_first_attempt_does_not_undo_a_later_put` and `..._download`, at 2.5 s.
`test_put_from_a_distant_home_does_not_undo_a_slightly_later_one` is expected to fail at 0.1 s.
