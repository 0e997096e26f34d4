# A dual-stack node kept a slow or broken address family

**Found by** the independent, model-run test of the core.

**Symptom.** After IPv4 had been down for 4 s, requests stayed on IPv6 and took 160 ms instead of 40. At a round trip of
240 ms, the failure of one family stalled streams for up to 3.5 s. If it dropped only large packets, every stream to an only
office failed, although the other family worked.

**Cause.** A neighbour's other addresses were dialled only once its link was down, which takes five timeouts and never
happens while small probes pass. Of two links that were up, the lower random ID won.

**Fix.** Of two families, both ends prefer the one with a sufficient MTU, and then one that is 20% and 2 ms faster. A node
that has something to send dials the other family if its link is silent or has too small an MTU, and every 5 s if the other
family was faster. Those attempts take from the retry budget.

**Limits.** A node of 0.2.0 still chooses its own sending direction by ID. Addresses of one family are dialled only when the
link is down.

**Tests.** `AddressChoiceTest`; its three cases of families failed without the fix.
