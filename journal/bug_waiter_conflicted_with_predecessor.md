# A waiting put conflicted with its predecessor

**Found by** an independent, model-run test of the changed preconditions.

**Symptom.** Four regressions against 0.3.0. A put waited for another and then failed with `conflict`: below a new tree, after its daemon's restart, after arriving during the commit, and on a hard link of a replaced file.

**Cause.** A commit told only the transactions whose directories it found. The first waiter has none, the second loses it with its stream, and the third creates it too late. In the fourth, displacing one link sets the change time of the others.

**Fix.** The commit also writes its list to `changes` in its own directory, so adoption no longer depends on being found. A put reads that in the history, for each commit since its start.
One that it has not waited for must have started before it: the tolerance of 1 s would let a briefly delayed put replace a later, confirmed one. A `get` has no history, so it opens the file while it waits.
The list also has the stamp and digest of each displaced file with further links, which gives the waiter a digest for those. Hashing all linked files at the observation would read a whole deduplicated tree.

**Cost.** Each put keeps an unsynced list of its changes and directories, 1.7 MB for 20,000 files. Such a put on tmpfs took 0.88-0.95 s of CPU time at the office instead of 0.59-1.06 s (three alternating runs, loaded machine).

**Two later fixes,** for the known issues T5 and T6:

- On a file server, FUSE or Windows, an open file keeps its directory, so a `get` could not hold `changes`. While it waits, it now has a transaction's directory without files in its predecessor's home,
  which the commit finds like any other. A hard link to the file was rejected, because SMB and exFAT may have none. It costs one synced record, and later transfers to the same child of that home wait for the `get` too.
- A put that loses its stream observes a hard link after the commit has set its change time. A key without the change time alone would hide a link or a rename that a user made meanwhile.
  So a link that was last changed during the commit gets the stamp from before it, and that is compared with the command's start. Only a change during the commit itself, which keeps the content, goes unnoticed.

**Test.** `test_transfer_predecessors.py`.
