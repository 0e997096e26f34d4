# Upgrading an office from 0.2.0 fails a put that waits there (open)

**Found by** the independent, model-run review of the transfer fixes.

**Symptom.** The put exits with 1, although no later one exists. It writes nothing, and can be repeated.

**Cause.** Release 0.2.0 keeps no upload history, so the new daemon cannot rule out a later put.

**Tried.** Only the message was corrected. Assuming an empty history would let the put overwrite a later one.
The destination's change times were rejected on paper as a substitute. The put waits because an earlier transfer is writing
there, and 0.2.0 leaves nothing that tells that transfer's files from a later one's. They would help only if nothing had been
renamed yet, and a step of the wall clock would then turn a harmless failure into a loss.

**Why it has no fix.** In one run, an earlier put writes a version while this put is refused. In another, a later put writes the
same version at the same time. Release 0.2.0 never learns a put's start, so its disks are equal in both, and so is what the refused
sender has seen. The new daemon must refuse the put in the second run, and so refuses it in the first.

**Test.** `test_refused_put_survives_the_upgrade_of_its_office`, expected to fail. It deletes the history instead of
running 0.2.0.
