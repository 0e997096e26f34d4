# A power loss left a damaged line in the hosts file for good

**Found by.** An independent, model-run test.

**Symptom.** After the removal of a name and a power loss, the file ended with `27.134.134.111 wiki.example.com # managed by vantage`, a public address.

**Cause.** The shorter text overwrote the longer one, and the truncation was not synced. Only well-formed lines counted as the command's own.

**Fix.** Every line with the marker is its own. An edit is a sequence of synced steps, none of which a power loss can turn into a wrong entry. See [unknown_host_names.md](unknown_host_names.md).

**Cost.** Usually three syncs for an edit instead of one, during which lookups wait. From the command's start to its first edit: 4-6 ms against 5-8 ms for one line, and 160-189 ms against 53-84 ms for 200,000
(three runs each, on a busy machine).

**Test.** `HostsFileTest.PowerLossInAnyStepKeepsOtherLinesAndLeavesNoDamagedEntry` and `OwnsDamagedAndReformattedLines`.
