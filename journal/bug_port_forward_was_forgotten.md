# A home never returned to an office behind a port forward

**Found by** the independent, model-run test of the core.

**Symptom.** After such an office had been down for over 75 s, its homes reached it only through relays, or got `unreachable`, for good.

**Cause.** The office's record lists its outbound mapping, and only the home's seeds have the forwarded address. The link that held this address
expired, and seeds were queried again only while no office at all was linked.

**Fix.** A seed whose address is missing from its member's record is queried whenever that member has no link, and its reply opens one.

**Cost.** Each node keeps a link to every such seed, and sends a query every 5 s to one that is down.

**Test.** `SeedRecoveryTest.HomeReturnsToAnOfficeBehindAPortForward` failed without the fix.
