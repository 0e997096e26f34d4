# A dual-stack node kept a slow or broken address family

**Found by** the independent, model-run test of the core.

**Symptom.** After IPv4 had been down for 4 s, requests stayed on IPv6 and took 160 ms instead of 40. At a round trip of
240 ms, the failure of one family stalled streams for up to 3.5 s. If it dropped only large packets, every stream to an only
office failed, although the other family worked.

**Cause.** A neighbour's other addresses were dialled only once its link was down, which takes five timeouts and never
happens while small probes pass. Of two links that were up, the lower random ID won.

**Fix.** Both ends prefer the family that answered first, until its MTU proves too small. A node that has something to
send dials the other family if its link is silent or has too small an MTU, and the preferred one every 5 s. Those attempts
take from the retry budget.

A first version preferred the shorter round trip. Its review showed that a brief outage then moved a home from a working
family to a faster one that lost packets.

**Limits.** If the faster family is down when a link first opens, the other stays. A node of 0.2.0 still chooses its own sending direction by ID. [A later fix](bug_slower_address_won.md)
covers addresses of one family, and the return after a small MTU.

**Tests.** `AddressChoiceTest`; its cases of families failed without the fix.
