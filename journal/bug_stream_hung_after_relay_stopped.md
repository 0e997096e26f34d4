# A stream hung after its only relay stopped gracefully

Found by the independent, model-run test of the core and of relays. 100 s after SIGTERM of the relay, the
stream had neither data nor an error.

**Cause.** A refused circuit hid its later failure, so the session never stalled, and the opener had no
timeout on silence.

**Fix.** Health changes include liveness, and both ends enforce the stall timeout on silence alone. Its cost
was not measured.

**Test.** `RefusedCircuitTest`.
