# A session kept returning to an office relay that was too narrow

**Found by** the independent, model-run test of the core.

**Symptom.** A display of 10 Mbit/s left a sufficient relay about once a minute for a faster office of 5 Mbit/s. 140 of 821 lookups were refused.

**Cause.** The cost of an office's overload decays in 30 s, whatever the demand. Only homes had a cost for demand against capacity.

**Fix.** An office has that cost too, once the session has overloaded it and while its recent demand exceeds the office's reported capacity.
On real daemons, none of 808 lookups was then refused.

**What stays open.** A relay does not report its `max_rate_mbit`, so a session still returns to one that is only capped: 81 of 809 were refused.
[The backoff from a saturated route](bug_requests_stayed_on_a_saturated_route.md) does not prevent that either.

**Tests.** `SaturatedRouteTest.RequestsDoNotReturnToAnOfficeRelayThatIsTooNarrow` failed without the fix. `...WhoseCapIsTooLow` is an expected failure.
