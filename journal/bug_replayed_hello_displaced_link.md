# A replayed hello displaced the working link

Found by the independent, model-run test of relays. Requests took 2 s or failed.

**Cause.** Any other setup key was taken for a newer process.

**Fix.** A node drops the last 65,536 hellos whose links came up, and probes a link that it displaces.

**Cost.** The probe also returns the link to a running original before its clone has an answer. In 23 of 60 starts, a clone took
5 to 54 s to become ready, against 1 of 60 with 0.2.0. Both still report the clone.

**Test.** `LinkTableTest`. `test_clone_of_a_running_home_becomes_ready` is expected to fail.
