# A removal from a group conflicted with an adoption

**Found by** CI, and then in 1 of 24 repetitions under load.

**Symptom.** Just after an office's retirement, `group remove` failed with `another command has changed the group`, although no other command ran. Nothing was changed, and the error said so.

**Cause.** By reading: the adoption of the member's addition and the removal both take the next version, and the log refuses the second.

**Fix.** A command decides again, while its client waits, if the only newer version is an adoption. It already did so for a command with the same effect.

**Test.** `test_removal_outranks_an_addition_that_awaits_adoption`, which meets the race only in some runs.
