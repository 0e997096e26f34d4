# Streams failed although a relay that had once refused worked again

Found by the independent, model-run test of the core and of relays. After a graceful restart or a reload of
the only usable relay, a download hung and over half of the requests failed.

**Cause.** The refusal was final, and unconfirmed circuits outranked the refused one.

**Fix.** The acknowledgment of a later packet ends a refusal, and a draining relay keeps the traffic until a
replacement answers. Its cost was not measured.

**Test.** `RefusedCircuitTest`.
