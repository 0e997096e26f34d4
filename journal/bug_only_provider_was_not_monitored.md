# The failure of a service's only office was not reported

Found by the second independent, model-run test of operations. An office died, and another then added its service. Idle homes
sent the dead one a stream 40 s later, which was not safe to retry.

**Cause.** An office had monitors only while another record shared one of its service names.

**Fix.** Every office that offers a service has monitors.

**Cost.** An office whose services are all its own now also sends 30 heartbeats a second.

**Test.** `AnycastRecoveryTest.FailureOfOnlyProviderIsReportedBeforeStandbyTakesOver`.
