# A node was reached at its slower address for good

**Found by** the independent, model-run test of the core.

**Symptom.** An office had a public address at 30 ms and a private one, through a VPN, at 190 ms. Half of its homes used the private one.
If that dropped large packets, their streams failed. After IPv4 had dropped large packets for 4 s, homes also stayed on a slow IPv6.

**Cause.** Of two links of one family, the lower random ID won, and no other address was dialled while small packets passed.
A small MTU changed the preferred family for good.

**Fix.** A link that carries full packets wins, then the preferred family, then a path that is faster by 10% plus 5 ms, and only then the ID.
A small MTU makes a node dial all other addresses. It tries the preferred one again every 5 s, and tests its MTU before it returns.

**Cost.** While a node sends to a neighbour at a worse address, a probe every 5 s, with seven MTU probes if that was the reason.

**Limits.** A faster address that is down when the link first opens is not tried again. Release 0.2.0 still chooses its sending direction by ID.

**Tests.** `PrivateAddressTest` and `AddressChoiceTest.BothEndsReturnOnceLargePacketsPassAgain` failed without the fix. On real daemons,
all ten homes then took 36-41 ms in both cases.
