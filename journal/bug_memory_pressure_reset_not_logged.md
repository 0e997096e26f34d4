# Resets under memory pressure were logged nowhere

**Found by.** The independent, model-run test of the connectors.

**Symptom.** A home reset 27 of about 130 paused downloads, and neither daemon logged a line.

**Cause.** A forward logs no `reset`, because applications reset routinely.

**Fix.** The node that resets streams for its buffer limits logs their number, at most every 2 s.

**Test.** `test_resets_under_memory_pressure_are_logged`.
