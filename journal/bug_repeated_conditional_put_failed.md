# Repeating an interrupted conditional put left the tree incomplete

**Found by** an independent, model-run test of transactions.

**Symptom.** After a crash in the commit of `put --if-absent`, the repeated command failed with `conflict`, and each `get` with `is incomplete`.

**Cause.** The condition was tested against the half-applied tree.

**Fix.** A conditional commit stores its condition. A command of the same member with that condition and version completes it by the rules of a resumption: against the stored
observation, and only while its markers stand. The repetition clears them, so the first command can no longer succeed too.

**Cost.** One more synced file in a conditional commit. One that 0.3.0 left interrupted needs a `put` without the condition.

**Test.** `test_only_the_repetition_completes_an_interrupted_conditional_put`.
