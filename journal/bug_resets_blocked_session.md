# Resets of many idle streams blocked their session

**Found by** the independent, model-run stress test.

**Symptom.** After an application with 40,000 idle streams was killed, another application's lookups waited 8.5 s.

**Cause.** Every reset left at urgent priority, with copies, before any credit or data.

**Fix.** Beyond 64 unacknowledged aborts, resets alternate with bulk packets. Each acknowledgment moves the newest
of those to urgent priority, so they drain on any route, and a later reset does not wait for them.

**Cost.** While other traffic fills the route, the peer learns of a mass of resets later.

**Test.** `StreamStarvationTest.ManyResetsDelayNoOtherStream`, which fails without the fix.
