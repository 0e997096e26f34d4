# A link probed its peer for a report that was not due

**Finder.** A count of the packets of a simulated release by their content ([journal](packets_of_a_home.md)).

**Symptom.** A pull at 1.5 Mbit/s, on a path of 130 ms with 2% loss, drew 540 link probes in 30 s, and each probe drew a report.

**Cause.** After a report that left a prompt packet uncovered, the deadline counted from the oldest unreported packet. That was often one that had asked for a late report or for none.

**Fix.** It counts from the oldest packet that asked for a prompt report. The same pull draws 17 probes.

**Test.** `PacketCountTest.SlowPullDrawsFewLinkProbes`.
