# A mild overload of a relay's rate cap stays queued

**Found by** the independent, model-run review of admission at a relay's rate cap.

**Symptom.** Four homes fetched 10 KB replies at 1.3 times a relay's `max_rate_mbit = 5`, with a round trip of 80 ms. In five of five
runs, accepted requests kept a median of 3.7 to 14 times their idle time. Some took 37 s, and new streams got `unreachable`. With 16
homes it showed in one of two runs. A link of 5 Mbit/s instead of the cap gave 1.11.

**Suspected cause.** `RelayAdmission` follows the sessions' median delay, but the relay queues per circuit. A circuit that stays
backlogged for 10 s is demoted to bulk, which the other homes' requests then starve.

**Still open.** No fix has been tried. Only the related collapse with eight homes has an expected-failure test.
