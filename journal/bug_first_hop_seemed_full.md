# Uploads were refused at a first hop that only seemed full

**Found by** the simulated campaign: `--continuous` seeds 19000025, 19000093 and 19000118, of 150. All three pass at 3d33c6a.

**Symptom.** While relays kept failing, 2-11 streams got `overloaded`, which is safe to retry, with "uploads queue for the first hop".

**Cause.** The buffer had overflowed for a moment, and then counted as full for 2 s. Uploads that waited in that time for another reason,
such as a cut relay, made their opener refuse.

**Fix.** The opener refuses only if the link's latest delivered packet found the buffer at least half full. An earlier attempt, to refuse only
once uploads wait, had fixed five other seeds.

**Test.** `FullBufferTest.FaultAfterAnOverflowRefusesNoStream` and `OverflowDetectorTest.OverflowEndsWithTheQueue`.

**Cost.** None was measured.
