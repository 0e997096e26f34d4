# The access log dropped a burst on a fast disk

**Found by** an independent, model-run test.

**Symptom.** An application with 100,000 streams exited, and a log on tmpfs lacked 21,600 to 30,571 of them.

**Cause.** Lines were dropped above 4 MB of pending text, whether or not the disk was slow. One turn of the loop can produce more than that, so an earlier write could not have helped: its completion waits for the same loop.

**Fix.** The 4 MB apply only while a write has delayed the next one. Otherwise a burst may fill a whole file, beyond which rotation would discard it anyway.

**Cost.** A burst holds about 100 bytes for each ended stream until it is written, at most half of `access_log_mb`.

**Test.** `AccessLogTest.KeepsEveryLineOfABurstInOneTurn`.
