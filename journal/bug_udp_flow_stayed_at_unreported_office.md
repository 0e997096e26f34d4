# A UDP flow stayed at a dead office that no monitor reported

**Found by** a run of `test_udp_source_leaves_a_failed_office` under CPU load.

**Symptom.** An office was killed 0.1 s after the second one had started. A flow to `SERVICE.any` had not moved after 60 s, and
would have stayed until its stall timeout.

**Cause.** The office had no monitor yet. An opener noticed an office's silence by itself only when it opened another stream.

**Attempt.** A flow's datagrams checked that too, if another office had answered within the last second. That passed in the
simulator. But in a model-run review on real daemons, 5 of 6 flows left a healthy office at the end of their home's own outage, which
is worse. It was undone.

**Fix.** See [the deadline rule](stream_deadlines.md#serviceany).

**Tests.** `OpenFlowTest.LeavesAnOfficeWhoseFailureNoMonitorReports` and the process test were expected failures until then.
A review also found that no failure is reported in about the first 6 s after the other office's restart.

The process case was a regression: it failed in 12 of 12 runs, and in none at 8f2013e. There its flow, only 50 ms old, still counted as
new, got `unreachable` after 2.8 s and was reopened. By reading, 88fa0aa made an accepted stream wait for its stall timeout instead. That
fix stays, because the early errors that it ended needed only a short outage.
