# The client beyond the limit got `unreachable`

**Found by.** The independent, model-run test of the clients.

**Symptom.** With 4,096 other clients, `connect` failed with `unreachable`, or with an `overloaded` that was not safe
to retry.

**Cause.** Both libraries treated the daemon's refusal like a lost connection.

**Fix.** They keep the refusal's code, and clear `peer_may_have_data`. The daemon also logs the refusal, because a
client that writes and closes at once never sees it.

**Cost.** None.

**Test.** `test_client_beyond_the_limit_is_refused_as_overloaded`.
