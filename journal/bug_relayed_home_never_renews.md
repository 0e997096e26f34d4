# A home without a direct path to a signer never renewed

**Found by** the independent, model-run test of the operator's tools. It expired, although its streams to
that office worked.

**Cause.** Renewals were bare datagrams.

**Fix.** They also travel over a session. An expired home has none, and still needs a direct path.

**Test.** `test_home_renews_through_a_relay`.
