# An update did not survive an origin that stopped gracefully

**Found by** an independent, model-run test.

**Symptom.** After SIGTERM of the origin, an update waited for it although a peer had the build. After SIGKILL it finished.

**Cause.** A stopping origin answers that it knows no swarm. That reply replaced the one with the grant and the candidates.

**Fix.** Such a reply is not kept, as in a running download. That has no cost.

**Test.** `test_update_survives_an_origin_that_stops_gracefully` fails on 0.3.0.
