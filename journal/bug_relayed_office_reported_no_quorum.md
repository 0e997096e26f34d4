# An office behind a relay reported no quorum

**Found by.** An independent, model-run test.

**Symptom.** An office with a direct path to only one of six others failed its health, while joins at it succeeded.

**Cause.** The check counted direct links, but the log's messages are routed.

**Fix.** The log counts the voters that have a link or have just sent a message. While those are no majority, it exchanges heads with the others, which commits nothing.

**Cost.** At most one small request a second to each missing voter, only at an office that lacks links to a majority.

**Test.** `test_office_that_reaches_the_voters_through_a_relay_is_healthy`.
