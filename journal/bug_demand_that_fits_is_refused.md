# Demand that fits a shared link is sometimes refused (open)

**Found by** the benchmarks and sweeps of 0.2.0.

**Symptom.** In the simulator, a lossy uplink that is offered 0.7 of its rate serves 0.6.

**State.** Not fixed. [Overload](overload.md) and [its stability](overload_stability.md) have the known causes and the attempts so far.

**Expected failures.** `test_demand_that_fits_is_served`, in `tests/process/test_known_latency_misses.py`.
