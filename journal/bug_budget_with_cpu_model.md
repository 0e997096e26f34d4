# The simulator's byte budget was wrong with a CPU model

**Found by** a model-run comparison of real and simulated offices.

**Symptom.** With `--cpu-us`, `vantage-sim --budget` printed 10^12 percent of headers and counted half of the bulk as control traffic. `--slowest` and the split into lossless and lossy requests
attributed losses to the wrong requests. Latency and goodput were right.

**Cause.** `PacketTracer` assigned pending payload to the next packet that entered the network. The CPU model sends a turn's packets after the node has written all of them, so the first got the payload of all.

**Fix.** The tracer assigns the payload when the packet is written.

**Test.** `WorkloadRunnerTest.TracerAttributesPacketsThatTheCpuModelDelays`.
