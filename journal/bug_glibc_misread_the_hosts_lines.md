# glibc read the lines of `sync-hosts` differently than documented

**Found by.** Two independent, model-run tests.

**Symptom.** The owner's own line for a claimed name lost. On a host without IPv4, Node.js reached the name's public IPv6 address.

**Cause.** With `multi on`, `getaddrinfo` returns all lines and sorts loopback first. With `AI_ADDRCONFIG` it skips an IPv4 line, and asks DNS.

**Fix.** A name that another line has is omitted. Each name gets a second line with its IPv4-mapped address, which reaches the same listener.

**Cost.** Twice the lines. Each edit parses the names of all other lines.

**Test.** `HostsFileTest.OmitsANameThatAnotherLineHas` and `ReplacesOnlyItsOwnLines`.
