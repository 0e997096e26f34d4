# A stream to `SERVICE.any` is refused although an office has room (open)

**Found by** the simulated campaign, in 1 of 500 fresh `--anycast` seeds: 13000469.

**Symptom.** One office is at `max_streams`, a second is cut off and a third has just resumed from a pause. A new stream
gets `overloaded`, which is safe to retry, although the fourth office is healthy.

**State.** Not traced, and no fix has been tried.

**Test.** `test_simulated_refusals.py`, which is expected to fail.
