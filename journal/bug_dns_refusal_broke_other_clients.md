# The DNS server's refusal worked only for glibc

**Found by.** An independent, model-run test.

**Symptom.** With the documented setup, Node.js's `dns.resolve()` failed for every other name. systemd-resolved moved to the second server at the first refusal, and then gave claimed names their public address.

**Cause.** The server refused other names, and relied on the client to ask the next server for that one query.

**Fix.** It forwards them to the server that follows it in `/etc/resolv.conf`, on UDP and TCP. See [unknown_host_names.md](unknown_host_names.md).

**Cost.** A glibc lookup of another name on loopback takes a median of 104-108 µs instead of 81-90 µs (three runs of 1,000). If the next server is silent, a client waits for it twice.

**Test.** The tests of forwarding in `test_resolver_dns.py`.
