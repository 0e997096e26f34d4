# A large office kept sending GSO batches that its device lost

**Found by** the independent, model-run test of field conditions.

**Symptom.** With 200 links and a device that silently drops every GSO batch, a download ran at under 2 Mbit/s.

**Cause.** An office with over 192 links, a batching node and a link above 300 Mbit/s used GSO for bulk whatever the reports
showed.

**Fix.** `GsoFallback` ends GSO on a link after three lost batches in a row, for control packets too, and restores it when a
trial batch arrives. The loss of a trial counts neither as congestion nor as a sign of a smaller MTU.

**Test.** `GsoLossTest` (a goodput ratio over 0.7 on a device that passes only the first packet of a batch) and
`GsoFallbackTest`.

**Cost.** On such a device, one lost batch per link every 32 s, and a system call per packet. A working device sees no
change unless three batches in a row are lost, and then none after 0.25 s.
