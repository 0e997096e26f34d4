# `ping` showed loss on lossless links, and relayed homes stayed unmarked

**Found by** [a model-run check](administration_check.md).

**Symptom.** `ping` showed the estimator's prior as loss on a new link. `members --health` did not mark about half of the homes that had lost their path to the offices, for over 70 s.

**Cause.** A hop entry did not say which part of its loss rate is assumed. An office took its idle link to a home, which stays up long after the path has failed, as evidence that a report had come over it.

**Fix.** The five unused bits above a hop's datagram size carry the assumed share. A further byte would have been simpler, but changes the size of packets and with it every simulation. A report is relayed unless the link has received something within the call's timeout.

**Cost.** A hop entry cannot state a datagram size above 2,047. The loss that `ping` shows is rounded to 1/31 of the estimate.

**Test.** `test_ping_shows_no_loss_on_a_new_link`, `CircuitPacketTest.HopMetricsKeepAssumedLossApartWhenEchoed`, `PolicyTest.FirstReportOverARelayIsMarkedAsRelayed`.
