# `status` named no limit at the receiver of an upload

**Found by** the independent, model-run test of the operator's tools.

**Symptom.** One `put` filled an office's link, and the office said that the applications set the rate. A relay's `max_rate_mbit`
was reported as a full path.

**Cause.** Only a session's opener examined its inbound hops. A hop's allowed rate does not say whether a cap sets it.

**Fix.** The other end examines the circuits on which it has received bulk. For a hop from a relay, the text lists the cap among the causes.

**Cost.** None.

**Test.** `DiagnosisTest.NamesTheHopThatLimitsAnUploadAtItsReceiver`.
