# A refused or delayed put overwrites a later get into its share (open)

**Found by** reading the code, in the independent, model-run review of the second transfer fixes.

**Symptom.** A put is refused at its member's limit. A get on the server then writes the same path of the share and
exits with 0. The put's retry replaces the file.

**Cause.** The put is not yet in the upload queue, so it has no ticket, and a get leaves no record in the upload history.

**Tried.** No code. The get would have to report its path to its daemon, which needs a new local command.

**Test.** `test_refused_put_does_not_undo_a_later_download`, expected to fail.
