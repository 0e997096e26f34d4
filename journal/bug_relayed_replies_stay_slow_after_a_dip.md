# Relayed replies on open connections stay slow after a dip

**Found by** the independent, model-run review of the scheduler. **Still open;** no fix has been tried.

**Symptom.** A home on 5 Mbit/s, with a 20 ms buffer and 3% loss, fetches 20 KB replies through an office relay at 30% load. For 20 s
after a dip to a quarter of the rate, the median on real daemons is 0.8-3.6 s in six seeds. At 3d33c6a it was 0.07-0.47 s.

**Cause.** The relay's part of [the fix of starved streams](bug_datagrams_starved_open_streams.md): with only that reverted, the
median is under 0.1 s. Probably the demotion of an uncontended backlog after 10 s used to end this state.

**Why that change stays.** The demotion starved a circuit altogether, and a full rate cap stopped pulls for 10 s. Here no request fails.

**Test.** `test_open_connections_recover_from_a_dip_behind_a_relay` is the expected failure.
