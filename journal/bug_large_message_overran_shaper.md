# A large message queued half a second behind a shaper

**Found by** the benchmarks of 0.2.0, in which `shapers/first_transfer` had a p99 ratio of 3.65 on real daemons and 1.39
in the simulator.

**Cause.** A log of the controller showed 445 ms of queue on a 5 Mbit/s link whose rate had not passed 3. A real server
supplies a pull gradually, so its start counts as a large message, which may exceed that rate. A token bucket passes trains
at line rate, and the excess was then 80 KB per round trip, or 130 ms of that link. As the bucket ran empty, the trains'
mean fell through the range under 150 Mbit/s, where it was trusted in full.

**Fix.** While trains look like a line rate or a mixture of two rates, and for 1 s afterwards, the excess is half of a rate
that the link has already reached.

| Real daemons behind `tbf` | Before | After |
|---|---|---|
| `shapers/first_transfer`, six fresh seeds, goodput ratio 0.86 in all | 3.7 (2.9-8.2) | 1.4 (1.28-1.50) |
| p99 of requests beside a first reply of 500 KB, at 5 Mbit/s and 40 ms | 492-572 ms | 74-155 ms |

**Tried.** An excess equal to the reached rate gave 1.6-3.5. Distrusting any single fast train slowed the first reply on a
plain 80 Mbit/s link from 73 to 110 ms. The mixture or the 1 s alone each left single runs at 800 ms.

**Cost.** The first large replies on a shaped link, or one above 150 Mbit/s, take up to three more round trips. Simulated at
40 ms, a first 100 KB takes 174 ms instead of 50, and a first 1 MB 452 instead of 385. A cold start of thirty 100 KB replies
a second delays one by 349 ms instead of 117. Medians are unchanged.

**Test.** `ShapedReplyTest`. The queue that finds the fill rate [remains](bug_p4_missed_on_some_networks.md).
