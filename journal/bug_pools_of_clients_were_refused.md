# Pools of clients were refused as an overload

**Found by** an independent, model-run test of [the admission of large messages](large_message_admission.md), before any release.

**Symptom.** Twelve clients started 0.2 s apart, and each fetched files of 1 MB over 10 Mbit/s, one at a time. 351 of 393 requests were refused, for as long as they ran,
and so were 85% of the home's lookups. A batch of 24 uploads lost 13.

**Cause.** An overload began behind 5 s of messages, which nine clients sufficed for. Their retries then counted as its demand.

**Fix.** It begins only behind 100 messages, and 32 for each waiting session, however long they take. It ends 30 s after its queue has drained.
The second count was 8 at first. A further test then had 88% of the requests of 12 homes with pools of 10 refused, since their retries began each overload anew.
Larger pools still did that. So [retries now end the refusals](large_message_admission.md#pools-that-retry), for up to ten times those counts.

**Cost.** The onset of a real overload queues 100 messages: 26 s of 250 KB on 10 Mbit/s instead of 6. In a lasting one, that recurs.

**Tests.** `PoolThatStartsSlowlyIsNotRefused`, `RetriesOfAPoolDoNotSustainAnOverload`, `LargePoolIsServedAfterItHasRetried`, `test_batch_that_starts_slowly_is_not_refused`.
