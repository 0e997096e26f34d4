# An equal DNS question on TCP was refused

**Found by** reading the code.

**Symptom.** While one query over TCP waited for a local cache, the resolver refused an equal one (S11).

**Cause.** The second may be the first, passed back by the cache. Its bytes do not tell, and each turn of that loop costs dnsmasq one of its 20 processes.

**Fix.** The second goes to the cache over UDP, where [loops already end](unknown_host_names.md#a-local-cache-as-the-next-server). It takes that reply, or the first query's if only their IDs differ. After a truncated reply it waits twice as long again for the first, and is then refused.
Only waiting for the first would delay every query in a loop by the timeout. Forwarding it over TCP after the first could keep a loop alive for ever.

**The first version** sent nothing when UDP got no reply. An independent test with dnsmasq 2.90 in the loop, and no upstream, then saw a lone query hang for 10 s, where it had been refused at once. It is now refused after 2 s.
One of 420 clients also got a reply with another ID, probably that of an ended exchange whose port had been reused. A UDP reply now needs the ID of its query.

**What remains.** A truncated reply still leads to a refusal if the two queries differ in their options, or if the second is the first, passed back. dnsmasq passes that refusal on, as it did before for replies of any size.

**Tests.** `test_equal_question_on_tcp_gets_a_reply_of_a_local_cache`, `test_question_on_tcp_is_refused_if_the_local_cache_has_no_upstream`.
