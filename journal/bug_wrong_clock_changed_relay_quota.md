# A wrong clock doubled the relay quota or stopped its reset

Found by the independent, model-run test of durability. A relay forwarded 4 MB under a quota of 2 MB.

**Cause.** One month was stored, and a future one replaced it.

**Fix.** Version 2 of the state keeps the last eight months that the clock showed. Its cost was not measured.

**Test.** `RelayQuotaClockTest`.
