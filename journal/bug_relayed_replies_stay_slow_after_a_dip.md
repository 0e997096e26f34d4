# Relayed replies on open connections stayed slow after a dip

**Found by** the independent, model-run review of the scheduler.

**Symptom.** A home on 5 Mbit/s, with a 20 ms buffer and 3% loss, fetched 20 KB replies through an office relay at 30% load. For 20 s
after a dip to a quarter of the rate, the median on real daemons was 0.8-3.6 s in six seeds. At 3d33c6a it was 0.07-0.47 s.

**Cause.** A link paces a backlog of requests just above its bottleneck bandwidth, one packet at a time. Only trains measure that
bandwidth, so the value from the dip lasted as long as the backlog that it caused. Before
[the fix of starved streams](bug_datagrams_starved_open_streams.md), a relay demoted the backlog to bulk after 10 s, and bulk sends trains.
Direct links had the defect all along.

**Fix.** Such a backlog sends a pair every 50 ms while its path has no queue. The pair is repaid, so the mean rate is the same.

**Test.** `test_open_connections_recover_from_a_dip_behind_a_relay`. In 16 seeds, its median fell from up to 72 times the floor to at most 1.1.
Of 500 generated cases with open connections, 29 were much better and 3 much worse.

**Cost.** A buffer that holds only one packet can drop the second of a pair.
