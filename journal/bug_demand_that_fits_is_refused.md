# Demand that fits a shared link is sometimes refused (open)

**Found by** the benchmarks and sweeps of 0.2.0.

**Symptom.** In the simulator, a lossy uplink that is offered 0.7 of its rate serves 0.6.

**State.** Not fixed. [Overload](overload.md) and [its stability](overload_stability.md) have the known causes and the attempts so far.

**Expected failures.** `test_demand_that_fits_is_served`, in `tests/process/test_known_latency_misses.py`.

**Traced.** With headers and repair packets that load fills 92% of the link, and in the refused episodes the arrivals exceeded the
capacity by a quarter or more for about half a second. Ending redundancy behind 30 KB of queue instead of 100 KB left refusals in 2
of 24 seeds instead of 6. It is not included, because three overlapping replies would then lose their repair packets.

**Fixed beside it.** A chance incast of under 50 ms kept the openers' `UploadWindow` in force for a second, and refused a part of a
burst that followed. It now lasts 350 ms. `UploadOverloadTest.DemandThatFitsIsNotRefused` failed in 3 of 40 runs with other node
seeds, and now in none. The test is `UploadWindowTest.ShortQueueDoesNotLimitALaterBurst`.

**Tried again.** Ending redundancy behind 30 KB only while the link carries 70% of its service rate spares overlapping replies. Of 30
seeds, those with refusals fell from 5 to 2 on the lossy uplink, but rose from 0 to 2 on the lossless one. It is not included.
