# A later transfer overshot a deep token bucket

**Found by** `CongestionControlTest.OnlyTheFirstTransferOvershootsADeepBucket`, which failed after unrelated changes.

**Symptom.** Behind a 20 Mbit/s shaper with a bucket of 3 MB, the second or third push queued requests for up to 330 ms.

**Cause.** The link forgot the bucket's fill rate in two ways, and then searched for it with bursts that a full bucket passes.
A trial of a second route left it with half of the rate as its capacity, and regaining the rest restarted that search. Or the
previous transfer had ended while it probed above the fill rate.

**Fix.** A link that outgrows its share returns to the known fill rate, and a transfer after a pause starts up to the last rate.

**Test.** That test. With only that home of `shapers/repeated`, 13 of seeds 1-72 had a p99 above 1.25 times the floor, and now 6.
Those six were not traced.
