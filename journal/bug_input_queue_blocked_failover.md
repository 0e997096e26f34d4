# A queue at a large office blocked failovers

**Found by** a review of [the change](draining_queues.md) that caused it. Reproduced in the simulator.

**Symptom.** The direct path to an office with over 192 links failed while its datagrams waited 100 ms. Streams stalled for over 4 s, or failed although a relay worked.

**Cause.** To damp the races after a stall, the office ignored new relayed circuits of an opener that it had heard within 4 s. If only the
direction to the opener had failed, it kept hearing the opener, and ignored them for as long as the queue stood.

**Fix.** Unless it drops datagrams, it ignores them only within 1 s of a packet, and only while its own end of the session has a working circuit.

Cells are the longest stall in seconds of a pull and an upload, with the path cut toward the office; and toward the home.

| Rule | Wait of 100 ms | 180 ms | 300 ms |
|---|---|---|---|
| None, as in b1dd1478 | 2.6, 2.1; 2.7, 2.0 | 2.3, fails; 3.0, fails | 2.7, fails; 3.6, fails |
| Within 4 s | 4.8, 4.3; fails, fails | 9.0, fails; fails, fails | 9.7, fails; fails, fails |
| Within 0.5 s | 2.6, 2.1; 3.6, 2.8 | 2.3, fails; 3.7, fails | 1.5, fails; 4.4, fails |
| **Within 1 s, with a working circuit** | 2.6, 2.1; 2.7, 2.0 | 2.3, fails; 3.0, fails | 1.5, fails; 3.5, fails |

**Cost.** With 400 homes and stalls of 0.7 and 1.2 s, two seeds had 74 and 97 failures, against 65 and 108 before, and 74 and 120 without any rule.
The case of 2,000 homes, in which the former rule had gained much more, was not repeated.

**Tests.** `OverloadedPeerTest.PullFailsOverWhileTheInputOfALargeOfficeWaits` and `UploadFailsOverWhileTheInputOfALargeOfficeWaits`.

## Behind a wait of 300 ms

Later changes made `PullFailsOverBehindALongInputQueue` and `UploadFailsOverBehindALongInputQueue` pass, but the first only by chance: 12 of 24 placebos stalled for 3.2 to 4.0 s.

**Cause.** The office's own circuit needed both timeouts to fail, and until then it ignored the relayed one. The opener had dropped that by then, and races a late peer only once a second.

**Fix.** The office takes new relayed circuits from its circuit's first timeout on. The same 24 draws stall for 1.9 to 2.5 s. Keeping the opener's failed circuits for 3 s instead left 12 over 3 s.

**Cost.** A simulated office with 2,000 homes and 330 lookups a second stalled for 0.7 s, and later for 1.2 s. In four seeds, 29 and 1,667 lookups failed before, and 24 and 1,829 after. One seed has nearly all of that difference.

**What stays open.** With the path cut toward the office, one of eight draws of a pull stalls for 3.2 s, as before. A node that late is outside P2's range.

**Test.** `PullFailsOverBehindEachOfSeveralLongInputQueues`. Without the fix it fails in five of eight placebos, but not in the default draw.
