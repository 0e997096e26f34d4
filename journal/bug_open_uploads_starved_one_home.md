# Uploads on open connections starved single homes (partly fixed)

**Found by** the independent, model-run test of the core.

**Symptom.** Eight homes with 14 connections each uploaded 10 KB messages to an office on 10 Mbit/s. An equal share was one a second, but the
slowest took 7-29 s; in 0.2.0, 6-8 s. In the simulator, two homes fell to 3% of the others' rate for the rest of the run.

**Cause.** Admission cannot refuse open streams, so only `DeliveryWindow` divided the downlink. It grew and shrank in proportion to its size, and
was level at a loss of a third. It drained only queues of over 250 ms, so a shorter buffer stayed full, and a link that lost over a third was left
with one packet.

On real daemons, some links also took the lasting queue for a longer path. They then saw a tenth of it, and kept their rate.

**Fix.** An own queue that has lasted 3 s is also drained beyond three quarters of its peak, and each window regains a packet per round trip. The
rule reacts to delay, so random loss cannot hold the window down. A link assumes no route change while its neighbour reports an incast.
In 64 simulated runs, the slowest message of a light sender took 4.2 s, where some had not finished at all.

**Tried.**

- Additive growth alone lowered the loss until `DelayEstimator` took the constant queue for a longer path. Waits then reached 12 s.
- Also halving the window at a loss, once per round trip, caused refusals of demand that fits, and failed uploads after a deep drop.
- Doing that only once the queue had lasted 3 s cut the slowest message to 1.9-5.9 s in seven runs on real daemons. It was undone, because the
  independent, model-run review found that random loss then held the window below a demand that fits. At 20 Mbit/s and 1% loss, the median rose
  from 0.3 to 5 s, and requests failed.
- Draining the shorter buffer as fast as a long one left the path idle: at 85% load, the median rose from 1.6 to 5.5 times the floor.
- Starting after 2 s acted while admission drained an overload of new streams, and lowered the served load in one test.
- Taking the buffer's depth from `OverflowDetector` missed buffers of about 250 ms.

**Test.** `test_uploads_on_open_connections_starve_no_home` and `DelayEstimatorTest.LevelQueueThatTheNeighborConfirmsIsNotARouteChange`.

**Cost.** With uploads at 85% of a link with a 50 ms buffer, the median rose from about 1.6 to 1.8 times the floor on 20 Mbit/s with 1% loss,
and from 3.7 to 4.8 on 5 Mbit/s with 3%.

**Still open.** In six runs on real daemons, the slowest message took 6.0-7.8 s. Four of them ran at once on an overloaded machine; their pulls
paused for 3.3-4.5 s, and two had `unreachable`. That did not recur in the other two. `test_uploads_on_open_connections_delay_no_home_by_three_seconds` is the expected failure.
