# A stream to `SERVICE.any` is refused although an office has room (open)

**Found by** the simulated campaign, in 1 of 500 fresh `--anycast` seeds: 13000469.

**Symptom.** One of four offices has a low `max_streams`, and two have just failed or resumed. A new stream gets
`overloaded`, which is safe to retry, although the checker counts an office as available.

**State.** Not traced, and no fix has been tried.

**Test.** `test_simulated_refusals.py`, which is expected to fail.
