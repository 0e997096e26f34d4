# A large office keeps sending GSO batches that its device loses (open)

Found by the independent, model-run test of field conditions.

**How it shows.** With 200 links and a device that silently drops every GSO batch, a download runs at under 2 Mbit/s.

**Cause.** An office with over 192 links uses GSO for bulk whatever the reports show.

**Tried.** Ending GSO on a link after three lost batches in a row, with trials at intervals of 0.25 to 32 s. The same download
on loopback then ran at 1,512 Mbit/s. It is not included: a simulated device that passes the first packet of each batch still
gave a goodput ratio of 0.11, and [a fault test failed](bug_many_homes_overload_one_relay.md).

**Test.** `GsoLossTest`, an expected failure.
