# A UDP flow stayed at a dead office that no monitor reported

**Found by** a run of `test_udp_source_leaves_a_failed_office` under CPU load.

**Symptom.** An office was killed 0.1 s after the second one had started. A flow to `SERVICE.any` had not moved after 60 s, and
would have stayed until its stall timeout.

**Cause.** The office had no monitor yet. An opener noticed an office's silence by itself only when it opened another stream.

**Fix.** A flow's datagrams check that too. Another office must have answered within the last second, so that a flow keeps its
office through an outage of its own node.

**Cost.** A few table lookups for each datagram to `SERVICE.any`.

**Test.** `OpenFlowTest`.
