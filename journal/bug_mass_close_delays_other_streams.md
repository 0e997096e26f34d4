# Closing tens of thousands of idle streams at once delays their session's others (open)

**Found by** following a lead from the fix for mass resets.

**Symptom.** In virtual time, 40,000 closes on a route of 5 Mbit/s delay a request by 0.9 s. On real daemons with
the same rate, where a Python client's closes arrive more slowly, the slowest request took 0.25 s.

**Cause.** Each close sends a state frame and an end at urgent priority.

**State.** Not attempted. Resets beyond 64 move to bulk packets, and closes could follow them. But a close is also
the end of a reply, so that would delay ordinary replies whenever many finish together.

**Test.** `StreamStarvationTest.ManyClosesDelayNoOtherStream`, an expected failure.
