# One late answer delayed `unreachable`

**Found by** the `--firewalls` campaign on real daemons, with seed 9605 and a trace of every circuit.

**Symptom.** Ten streams that opened while their home's output was cut failed after 3.3 s.

**Cause.** The first acknowledgment of a new circuit left the office late, and arrived during the cut. It confirmed the circuit with a round trip of 985 ms. A new stream gets three such round trips, for the sake of other programs' queues.

**Fix.** It gets the third only if a packet that left after the oldest new stream opened has been acknowledged. Behind a real queue, the stream's first packet is such a one.

**Limit.** A first sample of over 1.4 s still delays the error.

**Test.** `OutageRecoveryTest.OneLateAnswerDoesNotDelayTheErrorOfANewStream`.
