# `--delete` between releases removed a directory that the source had

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** A put of 0.2.0 with `--delete --exclude 'My\ Saves'` deleted `My Saves` at an upgraded office, and exited with 0.

**Cause.** [Following rsync](bug_patterns_differed_from_rsync.md) changed the meaning of some patterns. The sender omitted the
directory, and the receiver took it for an extra entry.

**Fix.** The newer side refuses `--delete` with such a pattern if its peer runs 0.2.0. A get learns that from a new field of `HEADER`.
Keeping both sets of rules was rejected, because a pattern's meaning would depend on the peer. A get of 0.2.0 does not say that it
deletes, so it can still delete an entry that only the newer rules exclude.

**Cost.** Such a command fails until the pattern is rewritten or the node upgraded.

**Test.** `test_deletion_needs_patterns_that_an_old_server_matches_equally` and `..._an_old_sender_...`.
