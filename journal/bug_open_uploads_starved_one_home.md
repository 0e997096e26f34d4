# Uploads on open connections starved single homes

**Found by** the independent, model-run test of the core.

**Symptom.** Eight homes with 14 connections each uploaded 10 KB messages to an office on 10 Mbit/s. An equal share was one a second, but the
slowest took 7-29 s; in 0.2.0, 6-8 s. In the simulator, two homes fell to 3% of the others' rate for the rest of the run.

**Cause.** Admission cannot refuse open streams, so only `DeliveryWindow` divided the downlink. It grew and shrank in proportion to its size, and
was level at a loss of a third. Nothing drew the shares together, and a small window lost more to timeouts.

**Fix.** Once an own queue or a full buffer has lasted 3 s, a loss halves the window once per round trip, and it then grows by a packet and 5%.

**Tried.** Additive growth alone lowered the loss until `DelayEstimator` took the constant queue for a longer path. Waits then reached 12 s.
Halving from the first loss caused refusals of demand that fits, and failed uploads after a deep drop.

**Test.** `test_uploads_on_open_connections_starve_no_home`. On real daemons the slowest message took 1.9-5.9 s in seven runs.

**Cost.** In three simulated deep drops under uploads, the accepted median and p99 did not change beyond their spread.
