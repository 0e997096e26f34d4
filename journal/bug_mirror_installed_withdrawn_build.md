# A mirror installed a build after it was rolled back

**Found by** an independent, model-run test.

**Symptom.** A download of build 2 continued and committed, 36 s after `latest` had returned to build 1.

**Cause.** Nothing read the watch stream during an update.

**Fix.** The update's monitor reads it each second, and stops the update for another version. A newer build does not stop two in a row, or a busy source would never be copied; a rollback always does.

**Cost.** The next update compares the copy again. An update that ends within the second or two until the state arrives still commits.

**Test.** `test_new_state_stops_a_running_update` fails on 0.3.0.
