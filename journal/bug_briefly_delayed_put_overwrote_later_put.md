# A put that was delayed by under 3 s overwrote a later one

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** A home's daemon paused for 2.4 s. Its put then overwrote one that had started 2 s later and exited with 0.

**Cause.** Every first attempt under 3 s old counted as simultaneous with the transfers that had passed it.

**Fix.** It does so only if the starts differ by what a normal arrival can take: 0.5 s plus four measured round trips.

No interval at all was rejected on paper. Without any fault, a put from a distant home arrives after a slightly later one
from a near home, and would fail although overlapping puts are promised to take turns. Within the interval both commands
run at once, and either order is a valid result. Holding every put for that long would only move the limit.

**Cost.** A put that is delayed by more, as by repeated loss, fails if an overlapping one passes it.

**Test.** `test_delayed_first_attempt_does_not_undo_a_later_put` and `..._download`, at 2.5 s.
