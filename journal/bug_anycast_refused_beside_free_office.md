# SERVICE.any was refused at `max_streams` although an office had room

Listed as a known issue after a model-run review, and reproduced in the simulator.

**Causes.** A refused stream skipped every office that had been overloaded in the last 1.6 s. And behind four full
offices, each stream spent its three moves on them, because their hold-downs had expired.

**Fix.** Up to five refused streams a second, in bursts of eight, try such an office. From its second move on, a stream
prefers the offices that did not refuse their last stream.

**Cost.** Where all offices are full, an opener makes up to five more attempts a second, and those errors come later. The limit
of three moves still fails the first stream behind four full offices.

**Tests.** `AnycastRecoveryTest.RefusedStreamMovesToOfficeThatHasJustGainedRoom` and `StreamsPassFourFullOffices`.
