# An equal DNS question on TCP was refused

**Found by** reading the code.

**Symptom.** While one query over TCP waited for a local cache, the resolver refused an equal one (S11).

**Cause.** The second may be the first, passed back by the cache. Its bytes do not tell, and each turn of that loop costs dnsmasq one of its 20 processes.

**Fix.** The second goes to the cache over UDP, where [loops already end](unknown_host_names.md#a-local-cache-as-the-next-server). It takes that reply, or the first query's if only their IDs differ. After a truncated reply it waits twice as long again for the first.
Only waiting for the first would delay every query in a loop by the timeout. Forwarding it over TCP after the first could keep a loop alive for ever.

**The first version** sent nothing when UDP got no reply. An independent test with dnsmasq 2.90 in the loop, and no upstream, then saw a lone query hang for 10 s, where it had been refused at once. It is now refused after 2 s.
One of 420 clients also got a reply with another ID, probably that of an ended exchange whose port had been reused. A UDP reply now needs the ID of its query.

**The second version** still refused after a truncated reply, if the second query was the first, passed back. dnsmasq passes a refusal on, but asks its next server if a connection ends, so the resolver now ends it. Any other client repeats its query elsewhere too.
With dnsmasq 2.90 and `--strict-order`, an answer of 2,050 bytes arrives after 0.2 s in 3 of 3 lookups, where all three were refused.

A cache without a working upstream still gets its refusal after 2 s. No answer exists then, and a shorter timeout would refuse those of a slow upstream.

**Tests.** `test_equal_question_on_tcp_gets_a_reply_of_a_local_cache`, `test_question_on_tcp_is_refused_if_the_local_cache_has_no_upstream`.
