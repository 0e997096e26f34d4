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

**Tests.** `CrashOfTheOnlyOfficeFailsNoStreamBetweenHomes`; `LeaseLastsForTenSecondsAfterTheOnlyOfficeFails` is expected to fail.
