# SERVICE.any stayed unreachable after an office restarted

Found by a model-run review on real daemons, at an office whose only services were library listeners.

**Cause.** The new process's first record lists no service. `PeerHealth` ignored such a member, and so also the
result of a check in progress. That check never ended, and no other could start.

**Fix.** `PeerHealth` tracks every office, and every member for which it has an entry. No cost.

**Test.** `OffersTest.OfficeThatRestartsWithoutServicesIsUsedAgain`.
