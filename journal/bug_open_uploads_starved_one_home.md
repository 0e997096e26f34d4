# Uploads on open connections starve single homes

**Found by** the independent, model-run test of the core.

**Symptom.** Eight homes with 14 connections each uploaded 10 KB messages to an office on 10 Mbit/s. An equal share was one a second, but the
slowest took 7-29 s; in 0.2.0, 6-8 s. In the simulator, two homes fell to 3% of the others' rate for the rest of the run.

**Cause.** Admission cannot refuse open streams, so only `DeliveryWindow` divided the downlink. It grew and shrank in proportion to its size, and
was level at a loss of a third. Nothing drew the shares together, and a small window lost more to timeouts.

**Tried.**

- Additive growth alone lowered the loss until `DelayEstimator` took the constant queue for a longer path. Waits then reached 12 s.
- Also halving the window at a loss, once per round trip, caused refusals of demand that fits, and failed uploads after a deep drop.
- Doing that only once the queue had lasted 3 s cut the slowest message to 1.9-5.9 s in seven runs on real daemons. It was undone, because the
  independent, model-run review found that random loss then held the window below a demand that fits. At 20 Mbit/s and 1% loss, the median rose
  from 0.3 to 5 s, and requests failed.
- Draining an own queue that had lasted 3 s beyond three quarters of its peak, with a packet of growth per round trip, cut the slowest simulated
  message to 4.2 s in 64 runs. On real daemons it took 6.0-7.8 s, once links no longer took a reported incast for a longer path; before that, up to 22 s.
  It was undone, because a queue that TCP shares also passes for an own one, and TCP refills it. The independent, model-run review found that 18-28%
  of uploads at half of a link's rate were then refused. Requiring 15% of loss first did not prevent that. Letting that evidence expire after 2 s brought
  back waits of 17-33 s.

**Fix.** [The receiver limits each link](open_stream_limit.md).

**Test.** `test_uploads_on_open_connections_starve_no_home`.
