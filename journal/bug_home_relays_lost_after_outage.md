# A home lost its home relays after an outage

Found by the independent, model-run test of histories. After 30 s offline, requests stayed on the slow direct
path and failed with it.

**Cause.** Only offices were probed again, and measurements never expired.

**Fix.** `RelayRecovery` probes lost homes with a backoff, and at once when a stream has no route. Its cost
was not measured.

**Test.** `HomeRelayRecoveryTest`.
