# A failed A query discarded a target's IPv4 addresses

**Found by.** A model-run reading of the code, confirmed by the test below.

**Symptom.** While DNS answered AAAA queries and failed A queries, a service could not reach its IPv4-only
server.

**Cause.** c-ares reports success if either query succeeds, and that result replaced all addresses.

**Fix.** If a result lacks a family that the previous one had, the lookup queries that family alone. Only an
answer removes its addresses; after a failure they are kept.

**Cost.** One more query in that case.

**Test.** `test_failed_query_for_one_family_keeps_its_addresses`.
