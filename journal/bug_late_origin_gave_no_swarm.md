# A late origin sent its readers to its own stream

**Found by** an independent, model-run review.

**Symptom.** A `get` that began while its office's event loop was late by seconds took every byte from that office (L16), which made the office later still.

**Cause.** The share server waited 2 s for the loop to publish the version, and then sent a header without a swarm.

**Fix.** It waits until the loop has answered or stopped. The header has to cross that loop in any case.

**Test.** `test_reader_uses_peers_after_its_origin_was_late`.
