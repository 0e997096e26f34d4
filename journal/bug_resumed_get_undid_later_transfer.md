# A resumed get deleted and overwrote later transfers

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** During an outage of a `get --delete`, a put and a get into its tree exited with 0 without waiting. The
first get then resumed, and deleted or reverted their files.

**Cause.** A download held its destination's lock only during an attempt.

**Fix.** It keeps the lock until the command exits. Giving it an owner ID, as a put has, was rejected on paper: a
killed get would then block other users' transfers, which cannot revoke it.

The independent, model-run review showed that a retry locked the path again if the destination had been renamed. It
now fails.

**Cost.** Later transfers wait through the outage, up to the first one's `--retry-timeout`.

**Test.** `test_later_transfer_waits_for_a_download_during_its_outage`,
`test_download_fails_if_its_destination_is_renamed_during_an_outage`.
