# SERVICE.any missed the services that a record omits

Found by the independent, model-run tests of operations and of clients. With about 70 services at each of eight
offices, `SERVICE.any` answered `unknown_service` for half of the live ones. A UDP flow took 11 s to leave a killed
office.

**Cause.** A record has 1,000 bytes and omits the names that do not fit. Every such office was a candidate of one
low rank, which hid its refusals, so each stream spent its three moves on the same four offices. A flow moved only
to an office of the best rank.

**Fix.** `ServiceCatalog` fetches the full list from such an office, once for each version of its record. An
office that lacks the service costs no move and is ranked last, and its error is never the stream's. A flow also
moves to a serving office whose list is unknown. A Bloom filter in the record was not built: extensions have 64
bytes, too few for hundreds of names.

**Cost.** One request to each such office that could be the best, for each version of its record, from the nodes that
use `SERVICE.any`. The first stream can try offices that lack the service.

**Tests.** `OffersTest.UnlistedService*` and `StreamToUnlistedServiceHasReplacementOneSecondAfterFailure`.
