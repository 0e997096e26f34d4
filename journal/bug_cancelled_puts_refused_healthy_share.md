# Cancelling 64 waiting puts made a healthy share refuse requests

**Found by** the independent, model-run review of the second transfer fixes.

**Symptom.** For up to 1 s, every member's `ls` failed with "the file system of share does not answer".

**Cause.** A thread that outlived its stream counted as blocked in the share, even if it only waited for its turn.

**Fix.** Such a thread no longer counts. It counts towards its member's limit until it ends, within 1 s.

**Test.** `test_cancelled_waiting_puts_do_not_count_as_a_stalled_share`.
