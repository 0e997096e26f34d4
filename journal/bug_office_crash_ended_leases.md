# Homes refused each other just after the only office crashed

**Found by** the independent, model-run test of the operator's tools. That of the core found such refusals after a home's outage.

**Cause.** A lease lasts 10 s from the office's last packet, and an idle link carries one every 8 s. What remained was less than a
restart takes, and an acceptor without a lease refused at once.

**Fix.** The acceptor holds such a stream for up to 2.5 s, as the opener already did. An office that becomes ready tells the homes
that have asked, which otherwise ask only every 2 s. A longer lease would break the 10 s of a revocation, and more keepalives would
load every idle office.

**Cost.** While no office is ready, the acceptor's refusal comes 2.5 s later.

**Still open.** Refusals can begin about 4.5 s after the last ready office has failed. With real daemons, 20 homes and an office
that was ready after 6.1 s, four requests failed, from 4.8 s on.

A home cannot tell that crash from being cut off while a member is revoked, so only a more recent packet can move the refusal. A
keepalive of 1.5 s for every home with one office was built, and closed the case in simulation. It was undone: 6,000 idle homes then take
2.9 Mbit/s of an office, against a limit of 2 (`SilentStreamsOfSixThousandNeighborsWouldTakeUnderOnePercentOfAnOffice`), and three
other simulations failed. Using it only after a stream between homes would miss the reported case, whose homes were idle.

**Tests.** `CrashOfTheOnlyOfficeFailsNoStreamBetweenHomes`; `LeaseLastsForTenSecondsAfterTheOnlyOfficeFails` is expected to fail.
