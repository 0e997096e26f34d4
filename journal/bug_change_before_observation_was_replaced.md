# A transfer replaced changes that followed its start, and failed without any

**Found by** independent, model-run tests of transactions and of limits.

**Symptom.** A `get` that waited for another transfer exited with 0 and destroyed the edits saved meanwhile. A `put` that was delayed by 3 s replaced a later,
confirmed one. Puts that waited over 10 s for a slot failed with `conflict`, although nothing had changed.

**Cause.** The precondition began at the last observation, and a timeout of 10 s stood in for the time before it.

**Fix.** [The precondition starts with the command](command_age.md).

**Cost.** Of puts to one file that start together, one that arrives after another has committed now fails with `conflict`. So does a
replacement of a file that was only touched between the start and the observation.

**Test.** `test_transfer_age.py`.
