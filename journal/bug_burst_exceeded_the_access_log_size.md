# A burst exceeded `access_log_mb`

**Found by** an independent, model-run test.

**Symptom.** With `access_log_mb = 1`, the end of 40,000 streams left an `access.log.1` of 4.2 MB.

**Cause.** A batch was written whole before the rotation.

**Fix.** A batch is split at the line that fills the file. Its earlier lines then rotate out like any others.

**Test.** `AccessLogTest.BurstStaysWithinTheMaxSize`.
