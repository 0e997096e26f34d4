# A revoked only office raised no alert

**Found by** the independent, model-run test of the operator's tools.

**Cause.** Such an office stays `ready`, and no metric carried its `health`.

**Fix.** `vantage_healthy` follows `/healthz`, and the example rules alert on it. That also covers failed reloads and saves.

**Test.** `test_revoked_only_office_raises_an_alert`.
