# The hosts file grew with each appended line

**Found by.** An independent, model-run test.

**Symptom.** With 50 claimed names, each line that a user appended to `/etc/hosts` added 5.7 KB of comments for good.

**Cause.** Managed lines that precede the user's in another block [become comments](unknown_host_names.md#editing-the-hosts-file-in-place), and all names were then appended again.

**Fix.** An entry that the file already has, as a line or a comment, stays at its offset. Only its first byte changes. The file now grows by the 14 bytes of the user's line.

**Cost.** One commented copy can stay after `sync-hosts` stops. Its removal would move the user's lines between blocks, where a power loss could lose or duplicate them.

**Test.** `HostsFileTest.KeepsOneCopyOfEachLineWhileOtherLinesAreAppended`.
