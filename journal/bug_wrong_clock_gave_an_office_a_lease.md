# A wrong clock at the start gave a cut-off office a lease

**Found by** an independent, model-run test of the operator's tools, with clocks that were corrected after seconds. In the first two cases the office admitted a revoked home.

| Clock | Cause | Fix |
|---|---|---|
| 4,000 days ahead | Every other office seemed expired, so this one was the only office, and ready. It kept that lease | An office whose own certificate has expired keeps its set of offices. If the clock returns to before the expiry of an office that was omitted, the lease is counted again |
| The time of the stop, as without a hardware clock | The downtime was read once, at the start | Until its first renewal, a restored lease also ages by the wall clock. It is not passed to other offices either: in the first version, two cut-off offices renewed each other's, as another such test showed |
| 8 hours ahead at `force-ready` of the only office | A removal from a group covered certificates up to the time of the repair, and so later machines | It covers none beyond the present |

**Cost.** A wrong forward step ends the lease of an office that has restarted and reached no majority since, as it already did before the start. Of a minority that restarts, each office has only its own lease.

**What remains.** An office notices a step within 5 s. While its clock says that only the others have expired, it cannot tell that from their real expiry, and serves alone.

**Tests.** `OfficeLeaseTest.ClockByWhichTheOthersHaveExpiredLeavesNoLease`, `OfficeLeaseTest.DowntimeCountsIfTheClockIsSetAfterTheStart`, `OfficeLeaseTest.MinorityDoesNotShareRestoredLeasesBeforeItsClocksAreSet`, `EnrolmentTest.RemovalAfterARepairWithAFastClockCoversNoLaterMachine`.
