# A change of a file's link count fails its transfers (open)

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** Two builds share hard links. A put to one replaces a file, and a running get of the other fails with "changed during the transfer".

**Cause.** A new link count sets the change time, which is part of the source's version.

**Why it is open.** No fix was built. The change time is the only evidence of a write that restores the modification time, and such a
write can coincide with an unlink. Ignoring it would turn a failure that can be repeated into a wrong answer.

**Test.** `test_removal_of_another_hard_link_does_not_fail_a_transfer`, which is expected to fail.
