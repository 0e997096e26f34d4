# A denied put delayed every put to its share by 10 s

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** A put named an ancestor of its share and was denied. Other puts then waited for it.

**Cause.** It was queued under a path that had been resolved without confinement, and kept its position as if it would retry.

**Fix.** The path is checked before the put is queued, and a denial ends the put's turn.

**Test.** `test_denied_put_takes_no_turn`.
