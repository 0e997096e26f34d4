# `SERVICE.any` sent every stream to an office whose server was powered off

**Found by** the independent, model-run test of the core.

**Symptom.** 91 of 620 requests took 1 to 3.2 s. None failed.

**Cause.** At the end of a hold-down all streams returned, and the office's next refusal took 3 s.

**Fix.** After an `unreachable` refusal, the first stream to return extends the hold-down until it is answered, or for 6 s.

**Cost.** The other streams return one round trip later. Those that open before the first refusal, and each trial, are still slow.

**A second cause.** A client that timed out before the refusal started no hold-down, so its next attempt went to the same office.
Its reset now [counts as that refusal](stream_deadlines.md#serviceany).

**Test.** `AnycastRecoveryTest.OneStreamAtATimeTriesAnOfficeWhoseServerWasUnreachable`.
