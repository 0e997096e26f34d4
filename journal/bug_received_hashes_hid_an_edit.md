# The hashes that a put had received hid a later edit

**Found by** an independent, model-run test of transactions.

**Symptom.** A hook edited a file just after its rename, and restored its modification time. Later `get` commands exited with 0 and the content from before the edit.

**Cause.** After the commit, the server cached the received hashes under the file's present change time.

**Fix.** The cache holds only hashes that were read from the disk. Reading the change time right after the rename would only have narrowed the race, since a write in
the same clock tick leaves it equal.

**Cost.** The first reader of an uploaded build waits for its hashing. For 512 MB on loopback that was within the noise of a loaded machine: 2.0-2.7 s against 1.8-3.4 s in three alternating runs.

**Test.** `test_edit_during_the_last_syncs_of_a_put_reaches_the_next_reader`.
