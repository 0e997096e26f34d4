# `ls` of a stalled share never ended

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** With a paused FUSE server in the share, `ls` printed nothing for 100 s.

**Cause.** Its request had no stall timeout.

**Fix.** It fails after 30 s without progress, like an attempt of a transfer.

**Test.** `test_listing_fails_if_its_server_stalls`.
