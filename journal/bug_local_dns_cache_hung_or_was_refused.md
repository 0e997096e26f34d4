# Lookups hung or failed with a local cache as the next name server

**Found by.** An independent, model-run test.

**Symptom.** A client of a dnsmasq that read the same `resolv.conf` got no reply for public names. Of eight equal concurrent lookups at the resolver, seven were refused.
Reading the code showed two more defects: a TCP client that half-closed lost its forwarded reply, and a next server such as `fe80::1%eth0` was not used.

**Cause.** The forwarder took a second equal question for a loop. It saw only one if the loop began at the cache, which merged the forwarded query with its own.

**Fix.** One retransmission ends that wait, and a bound on equal questions ends the loop of a cache that does not merge. [The options](unknown_host_names.md#a-local-cache-as-the-next-server).
A TCP stream ends after its last reply, and a server's scope is passed to `connect`.

**Cost.** A lookup that the cache passes back takes 50 ms longer. One that takes the cache over 50 ms is sent to it twice. Equal concurrent questions on TCP were [still refused](bug_equal_tcp_question_was_refused.md).

**Test.** The tests of `test_resolver_dns.py` whose names have `local_cache`, `half_closes` or `link_local`.
