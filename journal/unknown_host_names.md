# A claimed name must not lead elsewhere

## Problem

Eight reports showed a private name reaching a public server, a local one or none: after a restart, a power loss, or with another client than the one that had been tested.

## What a node answers when it does not know

| Option | Verdict |
|---|---|
| A temporary error everywhere | Works only at the proxy. A hosts file has no such answer, glibc asks the next server after SERVFAIL, and a browser without a PAC file sends every name directly |
| Deny all of `domains` until the node is ready | Also denies the domain's public names, on a laptop that may never reach an office |
| Save the tables, and give a temporary error where one exists | Chosen. A restarted node answers as it would have in the same outage without the restart |

An old table is safe to serve, because the accepting office maps the name to a service. The saved records can be older than the saved tables, so a saved table whose office has no record
with a digest stays until the node has compared its records with an office. A claim that a node has never seen remains invisible to it.

## Editing the hosts file in place

A rename [was rejected earlier](host_names.md). Padding the shorter text with line feeds would have fixed the reported case, but a write of several blocks can still be torn into a line without its marker. So an edit:

1. truncates the managed lines at the end;
2. removes those between other lines, by a write within one block, or else by overwriting each one's first byte with `#`;
3. appends the new lines with `#` as their first byte;
4. restores those first bytes.

Each step is synced, and the lease hides them from readers. The steps are a pure function, so a unit test tears each one at every block boundary. This assumes that the disk writes 4 KiB atomically,
which matters only in step 2. Comments from that step stay in the file, which is the price of never risking the owner's lines. They are [reused](bug_hosts_file_grew_with_each_edit.md).

## Other names at the DNS server

| Option | Result |
|---|---|
| Refuse them (0.3.0) | Node.js failed; systemd-resolved left the server for good |
| Forward on UDP only | Both passed. But after a truncated reply, systemd-resolved 252 retried on TCP, failed that lookup, and left the server. Release 0.3.0 had answered that lookup |
| Forward on UDP and TCP | Chosen. glibc, Node.js and systemd-resolved all get an answer of 60 addresses, and the claimed name keeps its address afterwards |

It forwards only if `/etc/resolv.conf` lists it, and only to the next server, so it asks whom glibc would have asked. Behind dnsmasq or a routing domain it still refuses, where forwarding would loop.
The file is read for each query, on a worker thread, because a laptop's changes with its network.

### A local cache as the next server

A dnsmasq that reads the same file has the resolver among its own servers, and merges equal queries. A loop can begin at either of the two.

| Option | Result |
|---|---|
| Refuse a question that is already at the local server | The first design. It refused 7 of 8 concurrent lookups, and missed the loop that begins at the cache |
| Refuse the cache's own sockets | Not built: an unprivileged daemon cannot map another user's socket to its process |
| Skip the local server, or refuse whenever it is next | Not built: the first loses the cache's local names, and the second fails Node.js again |
| Mark the forwarded name by the case of its last letter, and refuse the mark | Built. The cache passed the mark on, and a test server that compares case denied every name. A real one may have that defect too |
| **Retransmit once after 50 ms, and bound the equal questions** | Chosen. The query stays unchanged. dnsmasq takes the retransmission for a failure of its server, and asks the others, also with `--strict-order` |

No server can keep a client from asking another one. `options rotate` does so by design, and systemd-resolved after a failure such as a restart of the daemon. The manual recommends the hosts file for both.
