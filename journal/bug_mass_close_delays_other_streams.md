# Closing tens of thousands of idle streams at once delayed their session's others

**Found by** following a lead from the fix for mass resets.

**Symptom.** In virtual time, 40,000 closes on a route of 5 Mbit/s delayed a request by 0.9 s. On real daemons with
the same rate, where a Python client's closes arrive more slowly, the slowest request took 0.25 s.

**Cause.** Each close sent its end, or a state frame, at urgent priority.

**Fix.** At most 128 unacknowledged ends of idle streams are urgent. The others take every second bulk packet, as resets do,
or become urgent as room appears. An end can also be part of a reply, so only a stream that has had no data for 1 s counts as idle.

**Cost.** In such a mass close, the ends share the route with bulk and so arrive later.

**Tests.** `StreamStarvationTest.ManyClosesDelayNoOtherStream` and `ManyShutdownsDelayNeitherAnUploadNorTheEndOfARequest`
failed without the fix.
