# A burst of lookups froze the session's other interactive streams

**Found by** the independent, model-run test of the core.

**Symptom.** A home on 5 Mbit/s requested 500 replies of 20 KB at once. A dialogue of 1 KB messages with the same office waited 13 s, and a UDP flow
delivered nothing for 16 s. With 2,000 replies the dialogue waited 65 s.

**Cause.** A message's deadline is the bytes sent so far plus its size. Once 20 KB had left, every later message sorted behind the whole burst.

**Fix.** While over 256 KB wait, a later message goes first if it needs at most half of a credit, which the bytes of the others earn. On real daemons,
the dialogue then waited at most 1.2 s, and the flow 0.9 s, in four runs.

**Cost.** Later traffic can take half of the rate from a burst. A flow that needs more than that half still waits behind it.

**Tests.** `StreamStarvationTest.LaterMessagesAndDatagramsPassABurstOfRequests` failed without the fix. `BurstKeepsHalfOfTheLinkBesideLaterRequests`
bounds the cost.
