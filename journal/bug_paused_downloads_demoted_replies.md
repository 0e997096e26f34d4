# Paused downloads made all large replies of an office bulk

**Found by** the independent, model-run stress test.

**Symptom.** With 70 unread downloads open, replies of 250 KB took 0.23 s instead of 0.09 s, with no time limit.

**Cause.** A node makes new large messages bulk while 64 streams hold read-ahead data, which is meant to detect
that many pulls are starting. A paused download holds its data indefinitely.

**Fix.** Only streams that sent data in the last 2 s count. Releasing a paused stream's slot was rejected, because the
slots also bound the memory that paused downloads hold.

**Cost.** While paused downloads hold all slots, a new pull is recognized only after its first 1.25 MiB.

**Test.** `StreamStarvationTest.PausedDownloadsDoNotMakeLargeRepliesBulk`, which fails without the fix.
